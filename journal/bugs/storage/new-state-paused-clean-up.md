# A clean-up that is paused deletes the next job's work

**Showed.** A job was paused as it began to clear up. The user ran `rm -r STATE/*` and started another, which sealed its output. The first
woke, and deleted that and its manifests. The hidden folder beside the output was open to the same.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only the state folder itself was held open, and the log was checked before anything was listed.

**Fix.** `state::pinned` opens each folder of work, then checks the log, and all deleting goes through what is open. A later job uses the
same hidden folder, so there the log is checked again between listing and deleting.

**Test.** `state_folder::a_clean_up_that_is_paused_deletes_nothing_of_the_next_job`.

**Cost.** Five opens and a read of the first record for each clean-up, which includes each commit that releases files.
