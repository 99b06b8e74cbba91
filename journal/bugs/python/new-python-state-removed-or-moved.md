# A script failed for nothing once its finished job's state folder was removed or moved

**Showed.** The first host removed the folder after the `with` block, as the guide allows, and slower hosts exited 1. After a move of the folder, the output was "not this job's".

**Found by.** Testers of the clients, and of the operator's chores.

**Cause.** Only the state folder says that an output is the job's, and it named that by a relative path.

**Fix.** If the folder has gone, an output with the checksums of the host's own last step will do. The output is noted by its whole path too.

**Test.** `test_the_first_host_may_remove_the_state_folder_before_the_others_have_left` in `python/tests/test_script_files.py`, and `test_a_finished_job_still_knows_its_output_once_the_state_folder_has_been_moved`.

**Cost.** None.
