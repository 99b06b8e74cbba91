# A reused CRAM may list the reads of one position in another order than a fresh one

**Showed.** After a sample's files were moved so that their paths sorted otherwise, its reused CRAM had a fresh one's records, but not its bytes. The VCF and the gVCF were equal.

**Found by.** `check/revisions.py --seed 7100912`, after [the calls had been mended](call-order-of-reads.md).

**Cause.** Records of one start and one rank, and those without a position, kept the order of the tasks, which follows the lanes' paths.

**Fix.** The reducer sorts values that tie by their bytes (`cram/sorter.rs`). Reads without a position are ordered by a hash of their batch's first read and its read group.
A hash in the shuffle's order would have added four or five bytes to every read, and still tied once in a few hundred genomes. To order the rows by their lanes' names would have renumbered the tasks of saved work.

The sorter holds 1 MiB. Ranks spread the reads of one start over at least 32 orders, so it takes over 100,000 reads at one position to pass that. Those are then sorted in several lots.

**Test.** `cram::a_reused_cram_equals_a_fresh_one_after_its_lanes_have_changed_places` and `order::a_cram_has_the_same_bytes_however_the_paths_of_its_lanes_sort`.

**Cost.** Under `--cram`, the reducer copies each value once more.
