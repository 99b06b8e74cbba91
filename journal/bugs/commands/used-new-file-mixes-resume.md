# A new file in the working folder mixed a resume

**Showed.** The mapper ran `*.sh`. A second script came before the resume, which warned and exited 0. 0.1.0 refused that.

**Found by.** A review.

**Cause.** Python lists that folder for any import, and each requeue adds a log to it. So its listing was not compared.

**Fix.** A listing of it says that the names which it lacks were absent. The job stops once any attempt has used one of those. A name that fits a pattern in the command is refused at a resume, and before the output is made.

That is enough for an import, which the tracer knows by its calls, and for the command's own patterns. Any other program may count or print the names, so its listing is compared like any folder's.
Only hidden names and those of logs are left out, since a requeue must be able to add one.

**Test.** `two_versions::a_new_file_that_the_commands_pattern_fits_is_refused` and the next two, and the requeue in `ordinary_use`.

**Cost.** A file that is added for a failed task needs `--assume-unchanged`, if saved tasks have listed the folder.
