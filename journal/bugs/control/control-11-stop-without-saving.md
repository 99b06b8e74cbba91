# Exit status 75 with nothing saved, if the leader's node dies as the job is stopped

**Showed.** Two sound hosts held 40 finished tasks, and none was saved.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** A leader that did not have the plan yet halted at once when asked to stop.

**Fix.** It does so only once every node has reported, and none has a finished task. Otherwise it waits for the plan,
and saves.

**Test.** `startup::tests::a_leader_without_the_plan_stops_only_once_no_node_can_have_a_task_to_save`, and `stalls::a_job_that_is_stopped_as_its_leader_dies_saves_what_the_other_hosts_hold`.

**Cost.** A stop while the shared files are loading takes up to a second longer.
