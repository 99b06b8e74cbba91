# `--overwrite` discarded a suspended job's work

**Showed.** A job was suspended, and a changed command with `--overwrite` ran to its end. The job's saved phases were gone for good.

**Found by.** A review, at 96c0ee4b.

**Cause.** A heartbeat that stood still for twice `--suspect-after` counted as death.

**Fix.** `state/life` also knocks at up to 64 of the job's hosts. A paused process's machine still accepts the connection, so the new command refuses. `status` and Python's scripts ask the same routine.
If no knock gets to any of the job's machines, a pause [cannot be told from death](new-state-paused-job-overwritten.md), and a command that would discard saved work refuses too.
A job of one host listens only on its own machine, so its launch records that machine's name, its boot and its network namespace (`state/machine`). The refusal names the heartbeat, which a user who knows the job to be dead removes.

A firewall that rejects gives the same error as a closed port. But it does so by ICMP, which shows in the socket's queue of errors, so that job counts as out of reach too.

**Limit.** A firewall that forges TCP resets sends the very packet that a killed job's machine would. A killed job must not bar a changed command, so that counts as death.
The work is then kept for `undo` until the new output is in place. So does a machine of a one-host job's name that has been started since the launch, for it looks like the same one after a restart.

**Tried first.** We did not go back to locks on the file server, for the reasons on that page. To keep the work past the new output would leave a killed campaign's petabyte for good.

**Test.** `undoing::a_paused_job_is_left_alone_by_any_other_command`, `a_silent_job_that_is_out_of_reach_keeps_its_work_until_the_user_says_that_it_is_dead` and the one after it.
Also `a_paused_job_of_one_host_is_left_alone_by_another_machine_of_its_name`.

**Cost.** Up to four more seconds before a changed command takes over. A silent stranger on a dead job's port stops it. A job that was killed outright, and is then changed and run out of reach of its machines or in a new container, takes that `rm` once.
