# A task that crashes its node costs more than ten epochs

**Showed.** On a crowded core, `bad_tasks::a_task_that_crashes_its_node_is_named_within_ten_epochs` took 12 to 17.

**Found by.** The review of the flaky tests, at bc4a6a6.

**Cause.** A host waited only 1 s for the new node. A slower start cost one epoch to leave and one to join. Second
attempts added crashes.

**Fix.** It waits up to 5 s, and a task that has crashed is not started twice ([flaky
3](flaky-03-slow-killer-task-takes-every-host.md)).

**Test.** The test above, on crowded cores.

**Cost.** Up to 4 s more if a node never comes back.
