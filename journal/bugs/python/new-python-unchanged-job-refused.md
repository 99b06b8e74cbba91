# An unchanged Python job was refused, and could only go on by losing its work

**Showed.** After a kill, a resume was refused if a function had logged a variable such as `$RUN_ID`, or given it to a
shell; if the script had read a file that a wrapper writes for each launch; or if a command's pattern covered the job's
own log or output folder. A mended input of step 2 refused step 1, if the script had looked at it first. The only remedy
was `overwrite=True`. And a variable was missed, so that versions mixed, if other code had just listed the names.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** [Variables, patterns](jobs-03-python-resume-misses-unseen-inputs.md) and
[the script's files](new-python-resume-mixes-what-the-script-makes.md) had come to be compared, whatever became of them.

**Fix.** Version 0.1.0 left out a variable that the source showed to go only into a message, and a file that just one task of a later step names. Those guesses
[have gone](../../python-scripts.md). A variable that no code names is frozen, and so refuses nothing. For anything else, `host_var`, `host_path` or `assume_unchanged` keeps the saved work.

**No fix is possible** for the refusal itself, in place of which a script that always passes `overwrite=True` does the step again. A function that hands `$K` to a tool looks the same whether that is
a token or a parameter, and so does a script that hands a package what it has read. Only one of each may resume. Nor does anything show whether a later step needs a file that tasks have made.

**Test.** `test_a_variable_that_the_code_names_may_differ_only_if_the_user_says_so` and the three tests after it in `python/tests/test_resumes.py`. Expected to fail:
`test_a_job_resumes_by_itself_if_a_change_does_not_matter`, `test_nor_for_the_scratch_files_of_a_step_that_was_stopped`, and a case of `test_a_job_resumes_after_a_chore_that_changes_no_input`.

**Cost.** The user's word is needed in each later launch.
