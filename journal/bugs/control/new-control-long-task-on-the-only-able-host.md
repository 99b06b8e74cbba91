# A long task that only one host could run failed the job

**Showed.** A task failed on two small hosts, and on the third it waited for 75 s. Its first attempt there was ended as hung. The next three went to the small hosts, and the job failed.
So it did if the task computed on the third host for a hundred times the usual time. Earlier versions had finished both jobs.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** An attempt that the engine had ended counted like one that had gone wrong, both in choosing the next host and in [giving the task up](new-control-bad-task-beside-a-hung-host.md).

**Fix.** Among hosts with as many failures, a retry goes to one where the task only seemed to hang, and is given longer there. A stall in which the task computed counts for nothing.

**Test.** `health::tests::a_task_that_has_failed_on_every_host_goes_back_to_where_it_only_seemed_to_hang`, and `task_queue::tests::a_task_that_computes_nothing_gives_up_its_thread_to_a_retry`.

**Cost.** A bad task that hangs on one of three hosts is named an attempt later, and one that spins there only with `--task-timeout`.
