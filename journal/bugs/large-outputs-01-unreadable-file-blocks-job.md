# Damage that the file system reports as an error blocked the job for good

**Showed.** One byte of a saved part went bad on a MooseFS server, so every host got ENXIO. The job failed, and so did each rerun. ZFS and btrfs answer a bad block with EIO.

**Cause.** Only a missing, short or changed file counted as damaged. An error was a failed step, and no launch remembered it.

**Fix.** A read of saved work that keeps failing for four seconds, while a sample of the job's other files can be read between the tries, is the flaw `Unreadable`.
Witnesses confirm it like any other, and a sealed folder is withdrawn for it. If other files fail too, it stays an error and nothing is discarded. So does the ninth unreadable
file of an epoch, since a part of the storage may be down. A read that hangs is a stall, and no damage: a client that retries for minutes must be told to give up sooner, or the file deleted.

**Test.** `unreadable.rs` among the process tests, and `many_unreadable_files_are_an_outage_and_many_missing_ones_are_not`.

**Cost.** An outage that hides only a few files, from all hosts, cannot be told from damage: their work is done again. Messages between nodes have a new flaw. No stored format changes.
