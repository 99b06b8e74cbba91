# A file that stays locked after a stall of storage holds up its node's commands

**Showed.** After a stall of 25 s, MooseFS kept a file or two locked for 125 s. A node that had one open could start no mapper or reducer meanwhile, and its sound host was often excluded.
A host whose `heartbeat` is locked cannot exit until the lock ends. ([Reading that file](../control/flaky-06-locked-heartbeat-holds-up-everyone.md) no longer holds anybody up.)

**Found by.** The review of large outputs, at bc4a6a6.

**Cause.** A child inherits its parent's descriptors. Closing one, as `execve` and `exit` do, waits for a flush of the file.
And Linux reports a process's exit only once all of its threads have gone, so a read or a write that the host has given up on still holds it.

**Fix.** Each process starts a thread that takes a table of descriptors of its own, before any file of the job's is open (`io/src/linux/starter.rs`). That thread starts nodes, bcftools and `stream`'s commands, and gets their
three streams over a socket. So a child inherits no file of the job's. And bash runs nothing until it is sent a line, so a command whose attempt was called off during a slow start never runs.

**Limit.** A host cannot exit until the lock ends, nor can a `logstep status` that has tried to read the heartbeat. No call says beforehand that a file is locked, and no signal ends a request that a FUSE server has taken.
So whichever process makes the call lives until the server answers, and some process of the job must make it. Handing the call to a child would change only which one that is: Slurm ends a step, and a container stops, only once all its processes have gone.
The output is in place meanwhile. Where a sandbox forbids `unshare`, commands are started the old way.

**Test.** `a_locked_file_of_runs_cannot_hold_up_the_start_of_a_command`, which shows the cause, since only a file server can make a close wait, and `a_command_that_was_called_off_before_it_had_started_never_runs`.
Expected to fail, for the limit: `known_issues::storage::a_call_that_never_returns_does_not_keep_the_command_from_exiting`, in which a tracer holds the heartbeat's thread.

**Cost.** A thread in each process, and [one for each child](../commands/new-output-starter-loses-signals-and-kills-children.md).
