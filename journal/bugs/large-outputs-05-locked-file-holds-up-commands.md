# A file that stays locked after a stall of storage holds up its node's commands

**Showed.** After a stall of 25 s, MooseFS kept a file or two locked for 125 s. A node that had one open could start no mapper or reducer meanwhile, and its sound host was often excluded.
A host whose `heartbeat` is locked cannot exit until the lock ends. ([Reading that file](flaky-06-locked-heartbeat-holds-up-everyone.md) no longer holds anybody up.)

**Cause.** A child inherits its parent's descriptors. Closing one, as `execve` and `exit` do, waits for a flush of the file.
And Linux reports a process's exit only once all of its threads have gone, so a read or a write that the host has given up on still holds it.

**Open.** No fix has been tried. Closing the descriptors in the child would wait just the same. Commands would have to be started, and the heartbeat written, by a separate process.
The job is delayed until the lock ends, and loses no saved work.

**Test.** Expected to fail: `a_locked_file_of_runs_cannot_hold_up_the_start_of_a_command`. It shows the cause, since only a file server can make a close wait.
So is `known_issues::storage::a_call_that_never_returns_does_not_keep_the_command_from_exiting`, in which a tracer holds the heartbeat's thread.

**Cost.** None.
