# Assembling the output started from nothing after each failure

**Showed.** With a node dying every 8 s, neither the reading back of 24 parts nor the joining of 16 CRAMs ever ended, though each takes about 20 s.

**Found by.** The review of large outputs, at bc4a6a6.

**Cause.** Only a file of over 256 MiB had a bookmark. A join kept no progress at all, since each epoch fills a new staging folder. A new launch ignored bookmarks.

**Fix.** Files are joined, and then read back, in rounds in which all nodes share a few files (`output/joining.rs`). Once every writer of a file has answered, the leader gives it a second name, from which
later epochs and launches link it. The name has a digest of the file's parts, so nothing was added to the log.
Every file of over 1 MiB has a bookmark. The next launch still reads the file again, since a flipped bit moves no date. But that second reading counts in later launches, until it is ten times as old as the one that it replaced.

Later, one patient's CRAM under a kill every 20 s never got through its 42 s of copying. So writers now leave receipts as they close a file, and the next epoch
goes on with it if it has them all (`output/begun.rs`). The reading of a joined file has bookmarks for each stretch.
The VCF goes on in the same way. Its sum is not known beforehand, so its writers stop only where all that they have written is checked.

Last, a file was still joined anew whenever one of its writers was lost, since that one may only be paused. Now every writer checks each byte before it writes it, so one that wakes late writes only what is
there already. Writers leave receipts as they go, and nobody waits for them. The VCF's parts have a checksum for each MiB. A CRAM's section has only one sum, and is first read for the
sums of its blocks (`output/vetting.rs`). To spare that reading, such a file was at first vetted only once it had lost a writer, and was then begun again. That took two kinds of writer, and one restart.

We also weighed asking storage before each write whether the writer is still wanted. That costs a request for each MiB, and a client's cache may answer it.

**Test.** `output/joining/tests.rs`, `a_later_launch_does_not_join_a_file_again`, `a_file_of_a_few_megabytes_is_read_only_once_in_a_launch`, `launches_too_short_for_a_file_read_it_between_them`
and `a_launch_reads_again_what_was_read_only_once_or_long_ago`. Also `epochs_too_short_for_one_file_join_it_and_read_it_between_them`, and the one after it.
For lost writers, `a_file_is_joined_though_each_epoch_loses_one_of_its_writers` and the four after it.

**Cost.** A tick for each round: one more for a small output, and by estimate a few hundred for 200 TB. A link and a small write for each file, and 2 s on a file server before the reading. A damaged section costs a second join of its file.
After a withdrawn seal, the VCF is joined again. Launches that are too short read most files twice, and [the window for silent damage](known-11-damage-after-the-last-reading.md) is wider for them. Messages between nodes have changed.
A file that is joined from sections, or copied for a delivery to another file system, is read three times instead of twice. A CRAM is joined only if its sample takes several waves. A writer that woke after the job had ended could [move the date of a published file](late-writer-moves-a-published-date.md), so a later epoch now goes on with a file only if its lost writers are dead.
