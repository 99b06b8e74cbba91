# `--overwrite` discarded a suspended job's work

**Showed.** A job was suspended, and a changed command with `--overwrite` ran to its end. The job's saved phases were gone for good.

**Found by.** A review, at 96c0ee4b.

**Cause.** A heartbeat that stood still for twice `--suspect-after` counted as death.

**Fix.** `state/life` also knocks at up to 64 of the job's hosts. A paused process's machine still accepts the connection, so the new command refuses. `status` and Python's scripts ask the same routine.
Hosts that are out of reach, or whose addresses the new command lists too, [cannot be told from dead ones](new-state-paused-job-overwritten.md). Their work is kept for `undo` until the new output is in place.

**Tried first.** We did not go back to locks on the file server, for the reasons on that page.

**Test.** `undoing::a_paused_job_is_left_alone_by_any_other_command`.

**Cost.** Up to four more seconds before a changed command takes over. A silent stranger on a dead job's port stops it.
