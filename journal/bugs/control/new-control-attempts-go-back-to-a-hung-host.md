# Further attempts at a hung task went to the host on which it hung

**Showed.** No read returned on one host of three. The job waited for many minutes while six threads of the others were free. A task that also crashed on those was not named for ten minutes, or longer.

**Found by** the author, in the simulator.

**Cause.** Another attempt went to any free thread, and each wait was twice the last. A hang counted against a task only once its node was replaced, which took ten times as long the second time.

**Fix.** A task that hangs [is given up and fails](../../one-deadline.md), so it is tried at once, and on another host. An attempt that never returned counts as two failures there.

**Test.** In `health::tests`: `a_task_that_crashes_does_not_go_back_to_where_it_has_hung`, and the two after it.

**Cost.** A Rust task that crashes on two hosts, and on the third only waits for over a minute, is given up sooner.
