# `undo` could not take back the `--overwrite` of a finished job, and could take back an older one

**Showed.** A finished job was overwritten by mistake, and stopped. `undo` was refused, and so was the earlier command. After an `--overwrite` that was refused, `undo` took back the one before, with all work since.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** Only launches that discarded unfinished work were listed for `undo`, and a refusal leaves no record.

**Fix.** Every launch that replaces another command is listed. After taking one back to a seal, `undo` gives the finished launch one more epoch, and appends its seal again, so no host needs to know of it. A second `undo` completes that after a kill.
A refused `--overwrite` leaves a note, and the next `undo` stops once and says so.

**Test.** `the_overwrite_of_a_finished_job_is_undone_though_undo_is_killed` and `an_undo_that_may_be_meant_for_a_refused_overwrite_takes_back_no_older_one`, in `undoing.rs`.

**Cost.** After a refused `--overwrite`, `undo` has to be given twice.
