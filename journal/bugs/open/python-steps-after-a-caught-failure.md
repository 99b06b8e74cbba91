# After a caught failure, every later step seems to fail

**Showed.** A sweep caught `JobFailed` for one parameter. All later, sound ones raised it too, without running, and the script exited 0.

**Found by.** An independent test of the clients.

**Cause.** The next step takes the failed one's number. If some tasks are saved there, it is refused as a changed job, by the same exception.

**Fix.** That refusal now ends the script, by `SystemExit`, and says what to do: catch the error inside the function, or pass `overwrite=True`, with which the sweep goes on.

**Open.** The refusal is needless. To let a failed step keep its number was not tried: saved jobs are numbered the old way, and the watcher takes every step before the last for finished.

**Test.** `test_a_step_that_has_not_run_is_not_taken_for_one_more_that_failed`, in `python/tests/test_around_steps.py`. The next is expected to fail.

**Cost.** None.
