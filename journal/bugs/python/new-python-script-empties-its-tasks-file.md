# A script that begins its result file anew resumed without what tasks had put there

**Showed.** A script wrote a table's header, or made an array of zeros, and its tasks filled that in. After a stop, the script emptied the file again, the saved tasks were kept,
and the next step counted 15 rows of 20, with status 0.

**Found by.** A tester of the clients.

**Cause.** Only files that tasks had made, and that the script had removed, [were looked for](new-python-script-clears-its-tasks-files.md).

**Fix.** Each worker also notes the first eight files that it has written, with their dates. A step has changed if the script has since begun one anew on its way there:
by opening, truncating or replacing it, or by a shell's `>`. A tester broke the first fix, which took a `chmod`, or another host's script, for a task's write.

On one host, that is also so if the file has become shorter than a task left it while the script's own code ran, whatever wrote it.

**What stayed open in 0.1.0.** A program or a library in C that the script has write the file is not seen to do so, if the size stays or there are several hosts. No fix is possible: it may have read the file while another host's task rewrote it, or have added to it in place, and sizes and dates are the same.

**Closed.** The writes of the script and of its programs are seen by [the watcher](../../python-scripts.md). A step has changed if one of them begins a file anew that its saved tasks have written.

**Test.** `test_so_it_is_if_the_script_begins_a_file_anew_that_tasks_fill_in` and the test after it, in `python/tests/test_resumes.py`.

**Cost.** Such a script is refused, or does the step again under `overwrite=True`.
