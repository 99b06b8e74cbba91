# A Python resume missed edits in later steps, in `python -m`, and behind a frame

**Showed.** Each of these, between a stop and its resume, gave a mixed output with status 0: an edit to a file that a
variable names and only C opens, in any step but the first; to a module that a function runs with `python -m`; to a
variable that a function finds by `__import__("__main__")` or in its caller's frame; to a file that a command
names after `cd`.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A mark in the state folder excuses what a script writes between steps before a kill. The resume set that mark
itself, as it reused the first step. A module's name is no path. Only the script's own names for a variable were followed.

**Fix.** The mark keeps its first date, and excuses only later changes. The word after `python -m` is looked for as a
module in the command's folder. Code that gets at the script's variables in those two ways depends on each number,
string, function, list, tuple or dict there that one of its names or strings could mean. A command's words are also
looked for in the folder of its first `cd`.

**Test.** `test_a_change_in_what_a_function_has_used_is_refused_though_nothing_names_it`,
`test_an_edit_to_a_file_that_only_c_opens_is_refused_in_a_later_step_too`,
`test_an_edit_to_a_module_that_a_function_runs_as_a_command_is_refused` and
`test_an_edit_to_the_script_is_refused_however_the_step_reaches_it` in `python/tests/test_resumes.py`.

**Cost.** A step is refused if its variable names an old log, which a launch has written that ended before that step.
What a module that is run so imports is [still unseen](jobs-03-python-resume-misses-unseen-inputs.md).
