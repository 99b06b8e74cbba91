# Under `memory.high`, a job stalled and did not spill

**Showed.** 300 MB were sorted under a limit of 200 MiB with the default `--memory`. It was still mapping after 300 s.

**Found by.** An independent test.

**Cause.** Only `memory.max` was read.

**Fix.** The least of both counts.

**Test.** `a_limit_on_an_ancestor_counts_in_either_version_of_cgroups`.

**Cost.** None.
