# A closed folder on `$PATH` refused every `--each`

**Found by** an independent test.

**Showed.** The job failed with "Permission denied" for a folder that the shell passes over.

**Cause.** The search for a command's programs had a rule of its own, beside that for bash.

**Fix.** Both use `look::is_found`.

**Test.** `each::a_closed_folder_on_the_path_is_passed_over`.

**Cost.** None.
