# A job waited for ever once a task had hung on each of its threads

**Showed.** In about one seed of 5,000, two reads never returned in a cluster of two threads. With a single thread one was enough, which the simulator excused.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The only remedy for a hung task was a second attempt on a free thread. A long task looks the same from outside, so none was ended.

**Fix.** A node [gives up a task](../../one-deadline.md) that computes nothing, and has itself replaced if a retry finds no thread. At first the leader did that, for the oldest task alone.
A task that spins for ever still needs `--task-timeout`.

**Test.** `task_queue::tests::a_task_that_computes_nothing_gives_up_its_thread_to_a_retry`, `monitor::tests::a_task_that_computes_is_not_silent`, and the simulator.

**Cost.** If a Rust job's first tasks all only wait, for over a minute, they start again after a minute, and again after four more. `--task-timeout` prevents that.
