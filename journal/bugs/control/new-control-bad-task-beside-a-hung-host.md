# A bad task is named late, or never, if it hangs on one of only three hosts

**Showed.** In the simulator, one task failed on two hosts, and no read of the third returned. The job waited for that
attempt ever longer.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A task is given up only once it has failed on three hosts. An attempt that runs long is no failure, and says
nothing of its host.

**Fix.** A node [gives up a task](../../one-deadline.md) that has computed nothing for a minute and ten times the usual time, and its host then counts among those that were tried.
One that computes [may just be long](new-control-long-task-on-the-only-able-host.md), and is waited for.

**Test.** `health::tests::a_task_that_fails_on_two_hosts_of_three_and_hangs_on_the_last_is_named`, and `so_it_is_if_those_two_have_finished_no_task`.

**Cost.** A task that fails four times on two hosts, and on the third only waits for that long, fails the job, unless `--task-timeout` is set. It may have been
a long wait on the only host that has the program that it needs: the two look the same for any length of time. On four hosts it always could.
