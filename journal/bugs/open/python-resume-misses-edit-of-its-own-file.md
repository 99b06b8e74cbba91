# A resume misses an edit of a file that the first launch has made

**Showed.** A script wrote default settings if there were none, read them, and gave one to a package. After an edit, the resume mixed 8 tasks of the old value with 12 of the new, with status 0.

**Found by.** An independent test of the clients.

**Cause.** A file that the script had made was not among the first launch's inputs, so the second launch's read was held against nothing.

**Fix.** Each step records the content of the files that the first launch's script has made, whether or not it has read them back. A launch that reads one is held to that, also if it then writes the file back, unless the job itself has changed the file.

A file that the script writes both before a step and after it is now refused in any case. One that is still open at the step is written in place, and so [is guarded](../../python-one-driver.md).
One of over 64 MiB was not recorded, since to go by its dates refused a cache that was only touched, or made again. It now gets a checksum, which costs the first launch one more reading of it. Nothing is known of a file that 0.2.0 has made.

**Open** is a needless refusal. A script reads and rewrites a file in each launch, such as a list of its launches, and one launch ends before the step, as with `--help`. That launch has met no job, so its change looks just like an edit.
To let it pass would let the edit pass too. The refusal names `assume_unchanged`, which keeps the work.

**Test.** `test_an_edit_of_the_settings_that_the_first_launch_wrote_is_noticed` and those after it, in `python/tests/test_around_steps.py`. `test_such_a_script_needs_no_option` is expected to fail.

**Cost.** One more record for such a step, with an entry for each file. A cache that is removed, and comes out otherwise when it is made again, then needs `assume_unchanged`, like one that was there before the job.
