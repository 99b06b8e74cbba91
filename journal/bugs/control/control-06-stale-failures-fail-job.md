# Old failures of tasks that have since succeeded fail the job

**Showed.** After an outage that the job had survived, one node was killed, and the job failed with no new attempt.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** Hosts repeat their failures to each leader, and a task whose unsaved result was lost was judged on those
alone.

**Fix.** An error of an earlier epoch still counts, but only a new failure has a task given up.

**Test.** `health::tests::a_task_is_not_given_up_for_errors_of_earlier_epochs_alone`.

**Cost.** At most one more attempt at a bad task.
