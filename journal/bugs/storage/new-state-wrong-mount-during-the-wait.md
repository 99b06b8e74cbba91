# A wrong mount misled `--overwrite` as it watched the last run

**Showed.** A host whose state folder was hidden during that wait said that a dead job was still running. With only `plans` hidden, it found no lock of a paused job, and agreed to discard its work.

**Found by.** The author, on real processes.

**Cause.** The heartbeat and the lock were read by their paths, and "not found" was taken for an answer.

**Fix.** Both looks are held against the state folder's mount. A host that finds that wrong says so, and has no vote.

**Test.** `undoing::a_wrong_mount_that_hides_its_heartbeat_does_not_stand_for_that_word`. There is no lock any more.

**Cost.** One more request for each look.
