# Steps that were saved after a kill at the very end of a run are discarded

**Showed.** A script with `overwrite=True` was killed just after it had published. It was edited, launched on the same hosts, and stopped. A launch on other hosts then did all its finished steps again. The answer was right.

**Found by.** The check of the promises.

**Cause.** No host had noted that it left, so all took themselves for late, and saved their work under the finished run's number. Other hosts are not late, and begin the next run.

**Fix.** Whoever publishes notes that it leaves just before the rename. So one host of the next launch knows that it is not late, and begins the next run for all.

**Test.** `test_steps_are_kept_that_were_saved_after_a_kill_at_the_very_end_of_a_run` in `python/tests/test_overwrite.py`. It now kills the hosts, where it used to delete their notes, which no kill can leave missing any more.
Its `start_wait` is longer, so that a host that starts slowly still takes part. With the fix, nothing waits for that long.

**Cost.** If just that host is killed then, and is started again, it takes itself for a new launch, as it did if it was killed a moment later.
