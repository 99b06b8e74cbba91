# After a restore, `--overwrite` failed in every launch, and gave no way out

**Showed.** With `--state` on another file system, the output and the state folder were restored from a backup. The next `--overwrite` did all its work, and ended with "Directory not empty".

**Found by.** A tester of the operator's chores.

**Cause.** The grave for that output had been used before the restore, and its marker stays for good. That is what stops a process that wakes late, which looks the same.

**Fix.** The error says that the output has been put back, and to move it elsewhere. The same command then publishes the saved work.

**Test.** `publishing::an_old_output_that_is_restored_with_its_state_folder_is_named_and_costs_no_work`.

**Cost.** None.
