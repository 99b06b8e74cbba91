# The guards on a script's files missed those in `$TMPDIR`, and after a `chdir`

**Showed.** A plain rerun emptied what saved tasks had written, with status 0.

**Found by.** An independent test of the clients.

**Cause.** The output's parent counted as the host's own if it lay below `$TMPDIR`. And a step's relative paths were taken to start from the folder in which the block was entered.

**Fix.** That parent is shared, as in `stream`. A step that runs in another folder records which.

A later test found the guards off for data beside the project, if `$TMPDIR` was the user's folder on shared storage, and for the whole project after `python -m venv .`.
Now only the usual parts of Python's prefix are left out. A `$TMPDIR` that holds the working folder or the output is shared, but for the names that programs give their temporary files.

**Test.** `test_a_script_that_changes_its_folder_does_not_empty_its_tasks_file` in `python/tests/test_whole_job.py`, and the two tests after it.

**Cost.** One small file for each such step. In such a `$TMPDIR`, a script's files of other names need `host_path` if every host writes them.
