# The guards on a script's files missed those in `$TMPDIR`, and after a `chdir`

**Showed.** A plain rerun emptied what saved tasks had written, with status 0.

**Found by.** An independent test of the clients.

**Cause.** The output's parent counted as the host's own if it lay below `$TMPDIR`. And a step's relative paths were taken to start from the folder in which the block was entered.

**Fix.** That parent is shared, as in `stream`. A step that runs in another folder records which.

**Test.** `test_a_script_that_changes_its_folder_does_not_empty_its_tasks_file` in `python/tests/test_whole_job.py`, and the test after it.

**Cost.** One small file for each such step.
