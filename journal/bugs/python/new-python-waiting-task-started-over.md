# With no fault, a Python task that waits for long is started over

**Showed.** Twelve tasks that slept for 70 s, among quick ones, were each ended after a minute and run again. The answer
was right, but what they appended to a file was there twice. So it is with a `stream` mapper.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A task that uses no processor for a minute and for ten times the usual time is [taken for
hung](../commands/jobs-05-second-attempt-truncates-file.md).

**No fix is possible.** Whatever the limit, take two runs in which a task reads from a server, which has not
answered by then. In one the answer comes a second later, and the task must be left to run once. In the other it never
comes on that connection, and the task must be tried again, or the job never ends. Up to the limit they are the same in
every respect. Nor is a task that sleeps any different, since it may be polling for that answer.

**Test.** `a_task_with_side_effects_runs_once_however_long_it_waits` in `task_queue`, which is expected to fail.

**Cost.** None.
