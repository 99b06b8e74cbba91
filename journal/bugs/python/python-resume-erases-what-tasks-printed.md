# A resume erases what saved tasks have printed to the script's file

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). A task that writes to a file which the script has open now fails, by whatever descriptor, since the watcher knows which files the script has opened. Only a log behind `sys.stderr`, or one that `logging` appends to, may be written. See `test_nor_may_a_task_write_to_a_file_that_the_script_has_open` in `python/tests/test_task_files.py`. The rest of this page is about d638dbd3.

**Showed.** Under `with open("results.txt", "w") as f, redirect_stdout(f):`, a resume left 14 of 20 rows, and a rerun none, with status 0.

**Found by.** An independent test of the clients.

**Cause.** Workers inherit that descriptor. The watcher sees only calls that name a file, so it took this one for the script's alone.

**Fix.** A worker that finds the offset of such a `sys.stdout` moved opens the file once for appending (`_printed`). It is then the tasks' file too, and the script is refused before it empties that.
The same goes for `sys.stderr`, once a call has used it. The offset alone would not do there, since the script passes the engine's messages on to it.

A second test found that this barred every resume of a script with a log as `sys.stdout`, and that the refusal named no way to keep the work. It now names `assume_unchanged`, and says that the tasks' old lines are then lost.

**Was open.** Rows that reach the script's file by `os.dup2`, by an object without that file's `fileno`, or by a reference to `sys.stderr` that the script has taken, are taken for a log, which a resume begins anew. So are those of tasks that 0.2.0 has saved.
No fix has been tried: a worker cannot tell the script's own descriptor 1 from the launcher's log.

**Test.** `python/tests/test_around_steps.py`, up to the one of `os.dup2`, which is expected to fail.

**Cost.** If such a file is only a log, a resume needs it in `assume_unchanged`. One warning of a task's is enough for that, and so are the engine's messages if both streams are one file.
