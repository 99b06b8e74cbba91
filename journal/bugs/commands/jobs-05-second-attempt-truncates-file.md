# With no fault, a second attempt truncated a Python task's file

**Showed.** A slow task was started again on an idle thread. That attempt opened the file anew, and was killed when the
first ended. The next step read a file with a hole.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Every job's overdue tasks were dealt a second time, whatever they did besides emitting pairs.

**Fix.** `Job::has_side_effects` is true of Python steps, and their nodes report no task as overdue. So that a task that
hangs is still taken over, its node ends it and reports a failure, and the usual retry follows. That takes a minute and
ten times the usual time without use of a processor, or ten times that with it. A retry gets ten times as long, so a
task that is only long does finish.

**Test.** `test_a_slow_task_is_not_started_a_second_time` in `python/tests/test_workers.py`, and
`a_task_with_side_effects_is_never_seconded_but_is_ended_if_it_hangs` in `task_queue`.

**Cost.** A slow host holds up the end of a step until it is excluded or [its task is moved](jobs-05-stream-second-attempt-spoils-file.md), and a hung task costs a minute instead of a
second. A task that is as silent or as long as one that hangs is started over, so what it appends to a file is there
twice.
