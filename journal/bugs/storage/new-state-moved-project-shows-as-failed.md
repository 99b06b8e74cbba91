# `status` called a moved Python project failed

**Showed.** After `mv project project2` the script reused its steps and exited 0, but `logstep status` said for good that a step's output had been removed.

**Found by.** A tester of operations.

**Cause.** A step's seal has an absolute path, and so has the link to the script's output, which was never renewed.

**Fix.** The script renews that link, and `status` goes by it if there is one. It is removed before any step does work.

**Test.** `state_folder::a_python_project_that_has_been_moved_is_complete_once_its_script_has_run_there`.

**Cost.** None.
