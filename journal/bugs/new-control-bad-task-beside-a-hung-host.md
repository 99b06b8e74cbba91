# A bad task is never named if it hangs on one of only three hosts

**Showed.** In the simulator, one task failed on two hosts, and no read of the third returned. The job waited for that
attempt ever longer. A task that crashes its node, and has one attempt that hangs, also takes many minutes to be named,
since each attempt beside the hung one waits longer than the last.

**Cause.** A task is given up only once it has failed on three hosts. An attempt that runs long is no failure, and says
nothing of its host.

**Open.** Counting a long attempt as a failure would fail a job whose task is long and can succeed only on that host. No
other sign tells the two apart. `--task-timeout` does.

**Test.** `health::tests::a_task_that_fails_on_two_hosts_of_three_and_hangs_on_the_last_is_named`, which is expected to
fail.

**Cost.** All other work is saved meanwhile, and `status` names the task and the host.
