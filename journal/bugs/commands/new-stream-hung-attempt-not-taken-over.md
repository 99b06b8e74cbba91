# A mapper whose input never came, or whose retry hung, was not taken over

**Showed.** One read of a `stream` job's input never returned, and the job waited for ever beside idle threads. And ten hours into a job, a retry that hung
would have been given a hundred hours.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Since [no mapper gets a second attempt](jobs-05-stream-second-attempt-spoils-file.md), a hung one must end before it is tried again. But only its own
thread measured its idleness and reported its failure, and that thread was in the read. A retry was not told how often its task had failed, and so waited ten times the age of its node.

**Fix.** A wait for storage counts as idleness (`Context::await_storage`). An attempt that is still there three seconds after it was cancelled is overdue, like that of any other
job, and its command gets no more input, nor the end of it, on which `sort -o` would rewrite the second attempt's file.
One that opens `$LOGSTEP_INPUT` by itself needs neither, so a thread of the node (`warden.rs`) kills the command of any call that is cancelled. A `Retry` says how many errors its task has had, and each makes it wait ten times as long.

**Test.** `a_hung_task_that_cannot_be_ended_is_started_elsewhere` and `how_long_a_retry_may_hang_depends_on_its_hangs_and_not_on_the_age_of_the_job` in `task_queue`, and
`a_mapper_whose_input_does_not_come_is_idle` and the two tests before it in `jobs/stream`.

**Cost.** A byte in each retry's order. A stall of storage, or a pause within a read, that lasts a minute and ten times the usual time costs the waiting tasks an attempt.
A node that runs commands has one more thread.
