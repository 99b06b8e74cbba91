# A hidden folder with CRAMs went unmentioned under another `--state`

**Showed.** A job with its state on another file system saves its samples in `.OUT.logstep-*`. If it was given up, and the output was made under another `--state`, nothing named that folder. A withdrawn patient could stay there.

**Found by.** A lead from an independent test.

**Cause.** The folder's name comes from the state folder's path, and a job looked only at its own.

**Fix.** The review of kept folders names it, with the command that removes it (`output/replaced`). It is not deleted, since it may have a last copy.

**Test.** `hidden_folder::a_job_with_another_state_folder_names_them`.

**Cost.** None: the output's parent is listed in any case.
