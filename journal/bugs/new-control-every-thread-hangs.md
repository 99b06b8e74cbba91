# A job waited for ever once a task had hung on each of its threads

**Showed.** In about one seed of 5,000, two reads never returned in a cluster of two threads. With a single thread one was enough, which the simulator excused.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The only remedy for a hung task was a second attempt on a free thread. A long task looks the same from outside, so none was ended.

**Fix.** A node now reports whether its tasks compute. If no thread is free, all finished tasks are saved, and nothing has ended for a minute and ten times
the usual time, the leader replaces the oldest task's node if that has computed nothing. So it does if that task has crashed before, since its further attempts are then minutes apart.
The next wait is ten times as long. A task that spins for ever still needs `--task-timeout`.

**Test.** `health::tests::a_task_that_computes_nothing_gives_up_its_thread_if_no_other_is_free`, `monitor::tests::a_task_that_computes_is_not_silent`, and the simulator.

**Cost.** If a Rust job's first tasks all only wait, for over a minute, those of one node start again after a minute, and again after ten more. `--task-timeout` prevents that.
