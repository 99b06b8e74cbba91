# Damage that the file system reports as an error blocked the job for good

**Showed.** One byte of a saved part went bad on a MooseFS server, so every host got ENXIO. The job failed, and so did each rerun. ZFS and btrfs answer a bad block with EIO.

**Found by.** The review of large outputs, at bc4a6a6.

**Cause.** Only a missing, short or changed file counted as damaged. An error was a failed step, and no launch remembered it.

**Fix.** A read of saved work that keeps failing for four seconds, while a sample of the job's other files can be read between the tries, is the flaw `Unreadable`.
Witnesses confirm it only if it lasts for 30 s more, as long as any other outage is waited for, and a sealed folder is withdrawn for it. If other files fail too, it stays an error and nothing is discarded. More than eight unreadable
files are an outage, since a part of the storage may be down. Readers may meet them one by one, so before its last try a reader takes a census: a byte of up to 4,096 files in each of the job's folders.
A node that joins a file also reads on after the first damaged part, and the leader counts all that an epoch reports. An outage of many files may also end when only the first few have been tried. So even a lone host looks again, and nothing unreadable
is discarded if another reported file has come back. The last check, which has no witnesses, reads a few unreadable files again, and takes more than eight for a failure of storage.
One host's word withdraws the folder, but the next takes over its linked files, whose damage then needs witnesses, and its sound joined ones.

The loss of a file that the output is being made of may cost every map task. So witnesses wait for such a file for a tenth of the job's age, up to 15 minutes, and later epochs go on with that wait (`node/witness.rs`).

**Limit.** No fix can both make all damage good and discard nothing in an outage. Take a run in which one file fails, or hangs, for good, and one in which it comes back just after the job has given it up.
Up to then every call has the same answer, however long the job has waited. The first run must do the work again, and the second must not. So errors and hangs each err to one side.
To set the files aside, and take them back if they return, would save only the part of the work that had not been done again by then, and was not built.
An outage that hides at most eight files for longer than that has their work done again, which for a part may be every map task. So have up to eight of a larger one that is met one by one, if the census sees at most eight: it hides under one in 500 of a large job's files, or only stretches of them.
A file server keeps sound files locked for minutes, so a read that hangs is first a stall. Nodes report the file that they wait for. It is made again once steps have stalled on it in three epochs, on two hosts if there are two, unless eight files hang.
That takes seven minutes, or two on one host. A read that hangs in the leader's own commit, as of a manifest or of a sealed file, is still only tried again.

**Test.** `unreadable.rs` among the process tests, `many_unreadable_files_are_an_outage_and_many_missing_ones_are_not`, `an_unreadable_file_is_kept_if_it_or_another_can_be_read_again`,
`damaged_sections_of_one_nodes_stretch_are_reported_together` and `many_unreadable_files_are_no_damage_to_the_last_check`. Expected to fail: `an_outage_of_one_file_discards_nothing`.

**Cost.** Each unreadable file holds up its reader for four seconds and a census at each look, and the job for 30 s at each report, or for up to 15 minutes in the assembly of a long job. Nine files that are really lost stop the job until they are deleted, even if it would not have read them. Messages between nodes have a new flaw. No stored format changes.
