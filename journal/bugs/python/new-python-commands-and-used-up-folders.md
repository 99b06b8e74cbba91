# A Python resume missed a command's files in other folders, and refused a folder that a task had removed

**Showed.** A mixed output with status 0, after an edit to a file that a command names after a second `cd`, after `cd --`
or in a folder with a space; to a module that is run by `python -W ignore -um`; or to an array, a set or a namespace
that a function finds by `__import__("__main__")`. And a sound step failed if a task's program removed the task's
folder, or did not resume if it used up a file that is named with `~`.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The [earlier](new-python-later-step-misses-edits.md) [fixes](new-python-task-uses-up-its-file.md) each knew
one spelling.

**Fix.** A command's words are looked for in every folder that its first three `cd` can lead to. Any word after an
option that ends in `m` may be a module. Arrays, tables, sets, namespaces and objects of the user's own classes count
among the script's variables. A task may use up its own folder, as it may its file.

**Test.** `test_a_change_in_what_a_function_has_used_is_refused_though_nothing_names_it`,
`test_an_edit_to_a_module_that_a_function_runs_as_a_command_is_refused`,
`test_data_that_a_function_finds_by_importing_the_script_is_compared` and
`test_a_program_may_use_up_its_tasks_folder_or_a_file_at_home` in `python/tests/test_resumes.py`.

**Cost.** A few more looks at storage for each command that changes its folder, and one for each task's own folder.
