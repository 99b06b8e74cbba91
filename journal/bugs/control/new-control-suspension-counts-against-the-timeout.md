# A suspended job's tasks timed out as it woke

**Showed.** With `--task-timeout 6s`, four suspensions of the whole job under a task of 3 s failed the job, and blamed that task.

**Found by** a tester of the engine.

**Cause.** The limit went by the clock alone.

**Fix.** The time by which the node's own watch oversleeps does not count.

**Test.** `bad_tasks::the_time_for_which_a_job_is_suspended_does_not_count_towards_the_timeout`.

**Cost.** On a node that is starved of the processor, a task may run longer than the limit.
