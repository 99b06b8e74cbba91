# `--overwrite` discarded a suspended job's work

**Showed.** A job was suspended, and a changed command with `--overwrite` ran to its end. The job's saved phases were gone for good.

**Found by.** A review, at 96c0ee4b.

**Cause.** A heartbeat that stood still for twice `--suspect-after` counted as death.

**Fix.** `state/life` also knocks at up to 64 of the job's hosts. A paused process's machine still accepts the connection, so the new command refuses. `status` and Python's scripts ask the same routine.
If no knock gets to any of the job's machines, a pause [cannot be told from death](new-state-paused-job-overwritten.md), and a command that would discard saved work refuses too.
A job of one host listens only on its own machine, so its launch records that machine's name. The refusal names the heartbeat, which a user who knows the job to be dead removes.

**Open.** A port that is refused, or that the new command's host has taken, counts as death. A firewall that rejects, or another machine of the same name, can feign that. The work is then kept for `undo`
until the new output is in place. Of a Python script that is out of reach, only the step that was running is refused so, and not those that had finished.

**Tried first.** We did not go back to locks on the file server, for the reasons on that page. To keep the work past the new output would leave a killed campaign's petabyte for good.

**Test.** `undoing::a_paused_job_is_left_alone_by_any_other_command` and `a_silent_job_that_is_out_of_reach_keeps_its_work_until_the_user_says_that_it_is_dead`.

**Cost.** Up to four more seconds before a changed command takes over. A silent stranger on a dead job's port stops it. A job that was killed outright, and is then changed and run out of reach of its machines, takes that `rm` once.
