# Further attempts at a hung task went to the host on which it hung

**Showed.** No read returned on one host of three. The job waited for many minutes while six threads of the others were free. A task that also crashed on those was not named for ten minutes, or longer.

**Found by** the author, in the simulator.

**Cause.** Another attempt went to any free thread, and each wait was twice the last. A hang counted against a task only once its node was replaced, which took ten times as long the second time.

**Fix.** A host with a task that has made no progress for 20 s leaves the last tasks to the others, as long as those have room. A retry prefers other hosts too, and a hang there counts as two failures.
A hang counts while it lasts, and the time that it took does not lengthen the waits that follow.

**Test.** In `health::tests`: `a_host_on_which_a_task_hangs_leaves_the_last_tasks_to_others_that_have_room`, `a_task_that_crashes_does_not_go_back_to_where_it_has_hung`, and the four after that.

**Cost.** One more set of ranks in a report, which is mostly empty. A Rust task that crashes on two hosts, and on the third only waits for over a minute, is given up sooner.
