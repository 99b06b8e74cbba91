# A new file in the working folder mixed a resume

**Showed.** The mapper ran `*.sh`. A second script came before the resume, which warned and exited 0. 0.1.0 refused that.

**Found by.** A review.

**Cause.** Python lists that folder for any import, and each requeue adds a log to it. So its listing was not compared.

**Fix.** A listing of it says that the names which it lacks were absent. The job stops once any attempt has used one of those. A name that fits a pattern in the command is refused at a resume, and before the output is made.

**Open.** A script that only counts or prints the names, and uses none, still sees a new one. Its calls are those of an import, so refusing it would refuse every requeue of a Python command.

**Test.** `two_versions::a_new_file_that_the_commands_pattern_fits_is_refused` and the next, and the requeue in `ordinary_use`. Expected to fail: `known_issues::commands::a_count_of_the_working_folders_names_is_compared`.

**Cost.** A file that is added for a failed task needs `--assume-unchanged`, if saved tasks have listed the folder.
