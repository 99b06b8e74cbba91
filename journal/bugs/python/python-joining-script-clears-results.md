# A script that joined a running job cleared its files

**Showed.** The script cleared `chunks/` above its block, and was started again during step 2. Step 3 found no chunks, and both launches exited 0.

**Found by.** An independent test of the clients.

**Cause.** Only a script that was about to be refused was asked what it had cleared.

**Fix.** Any script that enters a job without leading it stops that job if it has cleared a task's file. The files are [put back](python-script-sees-its-own-files.md), but tasks may have missed them meanwhile.
A script that stopped a lone one used to go on in its place, with tasks that the first had saved as it stopped. Now both fail. So they do for a table that the first script is adding to, but not for a file of `logging`.

**Test.** `test_a_job_is_stopped_if_a_script_that_joins_it_has_cleared_its_files` and `test_both_stop_if_it_has_cleared_the_first_ones_files` in `python/tests/test_second_launch.py`.

**Cost.** The running job is stopped.
