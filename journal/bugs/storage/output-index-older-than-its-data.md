# An index was published with an older date than its data

**Showed.** After a pause or a kill during the assembly, a CRAM or a gVCF was newer than its index, so tools warned of a stale index. With `--deliver` that was so in 66 runs of 150. All bytes were right.

**Found by.** An independent test of the assembly.

**Cause.** A file keeps the date of the epoch that has read it back. An index is quick to read, so its data often gets the date of a later epoch.

**Fix.** The last check, of an output or of a delivered folder, ends by giving such an index its data's date. It takes `NAME.x` for an index of `NAME`.

**Test.** `an_index_that_an_earlier_epoch_has_dated_is_left_no_older_than_its_data`.

**Cost.** Two requests for each such index. [A writer that wakes after the rename](large-outputs-02-assembly-restarts-from-zero.md) can still move a joined file's date.
