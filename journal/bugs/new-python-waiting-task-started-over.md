# With no fault, a Python task that waits for long is started over

**Showed.** Twelve tasks that slept for 70 s, among quick ones, were each ended after a minute and run again. The answer
was right, but what they appended to a file was there twice.

**Cause.** A task that uses no processor for a minute and for ten times the usual time is [taken for
hung](jobs-05-second-attempt-truncates-file.md).

**Open.** Nothing outside a task tells a long wait from a hang, and a hung task must be taken over. A longer limit only
moves the line.

**Test.** `a_task_with_side_effects_runs_once_however_long_it_waits` in `task_queue`, which is expected to fail.

**Cost.** None.
