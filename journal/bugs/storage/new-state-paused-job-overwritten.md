# `--overwrite` discards the work of a job that is paused on another machine

**Showed.** A job of one host was stopped by a signal. After twice `--suspect-after`, an edited command with `--overwrite` on another
machine discarded its saved work. The paused job is fenced, so no answer is wrong.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Its heartbeat stands still, and its port cannot be reached. Only a lock on the file server outlasts a pause and not a death.

**Fix.** `--overwrite` keeps the work that it discards until its own output is in place, and `logstep undo` takes it back ([the design](../../overwrite.md#taking-it-back)).

**What no system can do.** Take two histories that are the same until one instant, at which the job's machines, which the new command cannot reach, are frozen in one and lose power in
the other. The new command sees the same in both for as long as it waits. So it [asks the user](overwrite-takes-paused-job-for-dead.md).

**Tried first.** Every host held a lock on the file server. That failed on mounts without locks (`nolock`, `noflock`, `localflock`), and the other way round where a server kept a crashed
machine's lock: NFS version 3 until the machine was back, and MooseFS for over four minutes. On MooseFS a holder that was killed during a stall did not exit, five times of five. 74314151 has that code.

**Test.** `undoing::a_job_that_was_only_paused_on_other_machines_gets_its_work_back`.

**Cost.** Storage holds both runs' work until the new one ends.
