# A sample's list of files lies outside `--memory`

**Showed.** One sample of 100,000 paired lanes took a node to 181 MiB under `--memory 64MiB`.

**Found by** [the measurement along each axis](../memory-axes.md).

**Cause.** The reducer that finishes a sample sorts the receipts of all its files in memory, for its evidence. The node that lists the sample holds all their names.

**Open.** Needless copies are gone, which leaves under 1 KB a file, and 109 MiB in that case. But 150,000 files still take a node of 32 MiB to 141 MiB, counting its code. The rest needs an
external sort in `campaign/finisher`, and a search that does not hold a folder's names. Neither is built.

**Test.** Expected to fail: `known_issues::memory::a_sample_of_very_many_lanes`.
