# Under `--overwrite`, a passing error makes a finished job look changed

**Showed.** The simulator edits a finished job in one seed of four, and runs it again with `--overwrite` and errors that last. A
host that met one as it started later failed with "is finished, but could not be checked".

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Any error in the check of a finished job was taken for a change. The planner then found none.

**Fix.** An error of a file server in trouble is tried again for 30 s, and then ends the command with its own cause. A wrong mount
does so at once, and so does a failure to publish.

**Test.** `publishing::errors_that_pass_do_not_make_a_finished_job_look_changed`, and the simulator.

**Cost.** None.
