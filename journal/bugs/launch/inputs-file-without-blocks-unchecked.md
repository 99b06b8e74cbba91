# A file with no blocks was never checked, and Lustre's files on tape were recalled

**Showed.** On a mount that reports no blocks, such as blobfuse, lanes were replaced by another patient's of equal size, and `--overwrite` kept the old calls. `stream` mixed two versions. Lustre gives a released file one block, so a `chmod` had all lanes recalled.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** A file with no blocks was taken to be on tape, and any doubt about it was excused, though its date was new.

**Fix.** A file with at most one block is left unread only if its size, date and inode are as they were. If tasks have read it under two stamps, it is read again in any case.

On a FUSE mount that is not known to count blocks, a file without any is not taken to be on tape at all (`io/linux/gateways`), so an edit in place that puts the date back is found too.

**Test.** `a_file_without_blocks_is_left_unread_only_if_nothing_but_its_change_time_is_new`, and `gateways.rs` among the process tests.

**Cost.** A `touch` or a restore of files on tape now has them recalled. `--trust-dates` spares the second.
