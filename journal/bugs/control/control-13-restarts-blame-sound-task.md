# Hosts that are lost for other reasons get a sound task blamed

**Showed.** Two hosts of three were killed and restarted in turn, and the job failed with "its whole host was lost".
Also `known` 8.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** A restarted host has a new id, so it always looked untried, and was preferred to the steady one. Each of its
losses counted.

**Fix.** A machine, known by its address, counts against a task only once, and a suspect goes to the machine that has
lost it least. A loss that was likely anyway, at the rate at which other hosts are lost, does not count.

**Test.** `health::tests::a_machine_that_keeps_being_lost_counts_against_a_task_only_once`, and the test before it.

**Cost.** On fewer than five machines, a task that does take down its hosts is not named before it has taken the leader
too.
