# The clean-up of a finished job fails the run that overwrites it

**Showed.** The model checker found it. A job's output was in place, and its leader was still clearing up when `--overwrite` began. The new run
failed, since `runs` "has been removed". The old output stayed, and the same command finished the job.

**Cause.** Both use the same folders. The clean-up spares a later epoch's files, but removed a folder that had none yet.

**Open.** It now removes a folder only while its own seal ends the log. What remains is a removal between the new run's making of the folders and its
first record, or by a process that is paused just after that look. To end it, each run's marker needs a name of its own, which every reader must then know.

**Test.** `state_folder::a_slow_clean_up_leaves_the_folders_to_the_run_that_overwrites_its_job`. Expected to fail:
`known_issues::state::a_clean_up_that_is_paused_at_a_marker_does_not_fail_the_run_that_overwrites_its_job`.

**Cost.** A look at the end of the log for each of four folders.
