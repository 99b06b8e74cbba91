# The restore of an older state folder cost the only CRAMs of later samples

**Showed.** The state lay on one file system and the output on another. The state was lost, and restored from a backup. The next launch deleted the CRAMs of the samples that had been finished and archived since, with status 0 and no word. 0.2.0 does the same.

**Found by.** An independent test of the operator's tools.

**Cause.** Files that no record names were kept only if the log was empty. Under an older log they passed for those of killed attempts.

**Fix.** Each record that saves a sample's files leaves an empty file beside them, which names it (`state/milestones`). A launch or an `undo` that finds one whose record the log lacks keeps the files of those epochs, [without their names](lost-manifests-cost-the-only-cram.md).
A second test found that the first fix had missed `undo`, and the work of 0.2.0. That left no milestones, so the first launch after it keeps all epochs of a hidden folder whose end the log does not have.
A third found that such a sample was then called from the lanes that had not been archived. The files have no names, so each launch is refused until the user has restored the reads and moved the kept folder away. So it is after a purge, and under `--serial`.

Two ways that need no write were weighed. To keep the epochs that the log has never opened misses a backup that was taken while the job ran. To notice that the state folder is a copy misses a restore in place, or the rollback of a snapshot.

**Test.** `hidden_folder::they_outlive_the_restore_of_a_log_from_the_middle_of_their_launch`, and the next two. The work of 0.2.0 was tried only with that release's program.

**Cost.** One empty file for each such record, which is not synced. If a campaign of 0.2.0 with a hidden folder was killed outright, its unsaved files are kept too, for the user to remove.
