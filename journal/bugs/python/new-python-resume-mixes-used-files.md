# A Python resume mixed two versions of a file that it could have compared

**Showed.** With status 0, after one of these between a stop and its resume: an edit to an HDF5 file that a variable
names; an edit to a file in a command that has `cwd=`, or that `posix_spawn` starts; the removal of a file or folder
that a function reads if it can.
Also: a path with `~`, a variable or a space in a command; a large table that the script writes anew with other data; a
constant that only a formula of numexpr's or patsy's names.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A file that only the code names might be a log, so it got a mere warning. A command's words were looked for
in the wrong folder. A file that was gone counted as unchanged.

**Fix.** A file that the code names is refused if it changed while the job was stopped, which no log does. Words are
looked for in `cwd`. A file may still go, but a call that then misses it fails the step, and `overwrite=True` does the
step again.
Words are expanded, large files are sampled, and the words of a formula count as variables.

**Test.** `test_an_edit_to_a_file_that_a_variable_names_is_refused_though_only_c_opens_it`,
`test_a_resume_does_not_do_without_what_saved_tasks_have_used` and
`test_a_change_in_what_a_function_has_used_is_refused_though_nothing_names_it` in `python/tests/test_resumes.py`.

**Cost.** A log that a function's variable names, and that something else writes between launches, now gets the step
refused until it is removed.
