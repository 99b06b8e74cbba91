# A bad task is named late, or never, if it hangs on one of only three hosts

**Showed.** In the simulator, one task failed on two hosts, and no read of the third returned. The job waited for that
attempt ever longer.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A task is given up only once it has failed on three hosts. An attempt that runs long is no failure, and says
nothing of its host.

**Open.** It is mended in part. A host now counts once the task has been given up there after a minute in which its node computed nothing. One that computes
[may just be long](new-control-long-task-on-the-only-able-host.md). It holds only if other tasks have succeeded on the hosts where it failed. If none has, two runs look the same for any length of time:
in one the task is bad and hangs on the third host, and in the other it is long, and only the third has the program that it needs. The first should fail, and the second finish.

**Test.** `health::tests::a_task_that_fails_on_two_hosts_of_three_and_hangs_on_the_last_is_named`, and, expected to fail, `so_it_is_if_those_two_have_finished_no_task`.

**Cost.** A task that fails on two sound hosts, and on the third only waits for a minute and ten times the usual time, now fails the job, unless it is a command or a Python function, or `--task-timeout` is set. On four hosts it always could.
