# A task that crashed was tried for ever, under a leader with a slow link

**Showed.** It crashed a node every two seconds, for 180 epochs.

**Found by** the author, in the simulator.

**Cause.** Each new leader sent the task out again before the other hosts' failures had reached it. The crash then ended the epoch before the verdict was in the log.

**Fix.** No task is tried again while some node is unheard, in the first five seconds of an epoch.

**Test.** `health::tests::a_new_leader_tries_no_task_again_until_it_has_heard_how_often_that_has_failed`.

**Cost.** That wait.
