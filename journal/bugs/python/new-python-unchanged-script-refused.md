# Sound Python scripts failed, or did not resume

**Showed.** A script that imports a module only when an index is missing was refused at its resume. So was one that
removes what a step made for the next. A step failed with no fault if its tasks named an old log, and `logging` or a
shell's `>>` wrote to it.
A function that calls a model's `eval()` depended on every number in the script, such as the time at which it began.
Every file that the script had open counted as an input, under the name `/proc/self/fd/N`.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Which parts of a module count depended on which other modules were loaded. Any input that was gone had
changed. Only `open` counted as writing.

**Fix.** All launches and hosts compare the parts that the first has used. A saved step may lose a file or folder that
came after the job began. What follows `>` in a shell's command is an output, and so is a file that the script prints or
appends to.
Only Python's own `eval` reaches every variable. Descriptors' names are left out.

**Test.** `test_a_module_that_only_the_first_launch_loads_does_not_stop_a_resume`,
`test_a_script_resumes_after_it_has_removed_what_one_step_made_for_another` and
`test_a_log_that_all_tasks_name_is_no_input` in `python/tests/test_resumes.py`.

**Cost.** A script exits up to 10 ms later, so that what the next command changes has a later date than its last sign of
life.
