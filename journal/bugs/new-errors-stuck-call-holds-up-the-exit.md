# A call that the file server keeps waiting holds up the command's exit

**Showed.** After a stall of 25 s, MooseFS kept `heartbeat` locked for about 125 s. The job finished in time, with the
right output, but one command did not exit until the lock had lapsed, even on `SIGKILL`.

**Cause.** No code of the host waits for that file. But the threads that it had left to write or read it were inside a
request to FUSE, and Linux reports a process's exit only once all of its threads have gone. Any other write that a host
has given up on can do the same.

**Open.** A heartbeat with no content to lock, such as a symbolic link, would have to be renamed each second. NFS clients
may miss that, and other writes would still stick. The cure is for the command to be a process that makes no calls to
storage, and only passes on the host's signals and status. That has not been tried.

**Test.** `known_issues::storage::a_call_that_never_returns_does_not_keep_the_command_from_exiting`.

**Cost.** The command ends late, with the right status. `--overwrite` waits for such a lock too, since it must know
that the heartbeat stands still before it discards anything.
