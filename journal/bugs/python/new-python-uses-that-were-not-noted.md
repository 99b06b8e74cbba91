# A Python resume mixed versions of things that the guide says are compared

**Showed.** Each of these changed while a job was stopped, and the resume had both versions, with status 0: another job's output that a function reads with `logstep.read`; a size from `os.lstat`, `os.scandir` or `from os import stat`;
a folder that was absent, or was listed by a descriptor; a file that is touched before it is read; a variable or a pattern in `bash -eo pipefail -c`, a sum, a `Template` or a filter of `os.environ`; and a file that one task names and the others read.

**Found by.** A tester of the Python module.

**Cause.** Workers note what they see functions use, and did not see these. A file that any task names was left to the inputs' ledger, which ties it to that task alone.

**Fix.** They are noted (`_opened`, `_environment`). A shell's options are parsed. A task's file counts for the whole step once another task has used it.

**Test.** New cases of `test_a_change_in_what_a_function_has_used_is_refused_though_nothing_names_it` and `test_a_change_in_a_variable_that_a_function_has_read_is_refused`,
`test_a_new_output_of_another_job_that_a_function_reads_is_refused` and `test_a_file_that_one_task_names_counts_for_the_others_that_read_it`, in `python/tests/test_resumes.py`.

**Cost.** A mended input that other tasks have read costs the step. A module that has `.stat()` in it depends on every file that it finds with `os.scandir`, even a log (leaving those out hid data of such names, and was undone), and `{**os.environ, "K": ...}` on `$K`. A tester found four more needless refusals in the first fix, which are mended. [What only other code reads](jobs-03-python-resume-misses-unseen-inputs.md) is still unseen.
