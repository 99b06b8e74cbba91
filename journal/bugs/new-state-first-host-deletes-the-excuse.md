# The way out of a finished job's refusal worked only for the first host

**Showed.** After a `chmod` of the lanes and the `mkdir` that the error gave, one host passed the job, and any that looked a moment later exited 1.

**Found by.** A tester of the [fix for hidden edits](storage-16-swapped-inputs-unnoticed.md).

**Cause.** Each rerun empties the scratch folder, in which excuses lie.

**Fix.** A rerun leaves them. They [go just before an output is published](new-state-excuse-hides-later-edits.md).

**Test.** `publishing::an_excuse_for_a_finished_job_holds_until_the_next_output_is_published`.

**Cost.** None.
