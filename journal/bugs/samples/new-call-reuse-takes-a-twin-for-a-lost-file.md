# Under `--reuse`, a new file can pass for a lost one of its name, size and date

**Showed.** `run1/L1.fq` was called and deleted. `run2/L1.fq` came with other reads, and the same size and date to the nanosecond. `--reuse` took the
old evidence, and ignored it.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The evidence knows a file by its name, size and date, so that files may move.

**Fix.** A file's version in the evidence also covers its excerpts (`sheet/origin.rs`), which survive a move and a copy. A task has them from the listing. That also tells
apart two samples' files of one name, size and date that have changed places. An edit that [keeps the excerpts](../storage/storage-16-swapped-inputs-unnoticed.md) still passes.

**Test.** `reuse::a_new_file_with_the_name_size_and_date_of_a_lost_one_is_not_ignored`.

**Cost.** Each listing under `--reuse` reads 12 KiB of every old file that is still there, where it read none. That may fetch the file from tape, and one that cannot be
read fails the job until it is taken away. The evidence's digest changes, and an item has excerpts for each file.
