# Damage that the file system reports as an error blocked the job for good

**Showed.** One byte of a saved part went bad on a MooseFS server, so every host got ENXIO. The job failed, and so did each rerun. ZFS and btrfs answer a bad block with EIO.

**Cause.** Only a missing, short or changed file counted as damaged. An error was a failed step, and no launch remembered it.

**Fix.** A read of saved work that keeps failing for four seconds, while a sample of the job's other files can be read between the tries, is the flaw `Unreadable`.
Witnesses confirm it like any other, and a sealed folder is withdrawn for it. If other files fail too, it stays an error and nothing is discarded. So does the ninth unreadable
file of an epoch, since a part of the storage may be down. An outage of many files may also end when only the first few have been tried. So even a lone host looks again, and nothing unreadable
is discarded if another reported file has come back. The last check, which has no witnesses, reads a few unreadable files again, and takes more than eight for a failure of storage.

**Open.** A read that hangs is a stall, and no damage: a client that retries for minutes must be told to give up sooner, or the file deleted.
An outage that hides at most eight files through both looks gives the same answers as bad blocks, so their work is done again. For a part, that may be every map task. In the last check, one host's word is enough.

**Test.** `unreadable.rs` among the process tests, `many_unreadable_files_are_an_outage_and_many_missing_ones_are_not`, `an_unreadable_file_is_kept_if_it_or_another_can_be_read_again`
and `many_unreadable_files_are_no_damage_to_the_last_check`. Expected to fail: `an_outage_of_one_file_discards_nothing` and `a_part_whose_read_hangs_is_made_again`.

**Cost.** Each unreadable file holds up its reader for four seconds at each look, so an outage of many is slow to be reported. Messages between nodes have a new flaw. No stored format changes.
