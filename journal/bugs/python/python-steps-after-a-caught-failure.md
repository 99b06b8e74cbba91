# After a caught failure, every later step seems to fail

**Showed.** A sweep caught `JobFailed` for one parameter. All later, sound ones raised it too, without running, and the script exited 0.

**Found by.** An independent test of the clients.

**Cause.** The next step takes the failed one's number. If some tasks are saved there, it is refused as a changed job, by the same exception.

**Fix.** If a function has failed in this launch, and the script goes on with another step, that discards the failed one's tasks, as plain Python would. The same step keeps them if it is tried again.

**Tried first.** The refusal ended the script, and asked for `overwrite=True`. To let a failed step keep its number was not tried: saved jobs are numbered the old way.

**Test.** `test_a_step_that_has_not_run_is_not_taken_for_one_more_that_failed` and the next, in `python/tests/test_around_steps.py`.

**Cost.** A script that runs another step as it handles the failure cannot resume the failed one.
