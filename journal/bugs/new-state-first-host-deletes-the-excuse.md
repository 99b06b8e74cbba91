# The way out of a finished job's refusal worked only for the first host

**Showed.** After a `chmod` of the lanes and the `mkdir` that the error gave, one host passed the job, and any that looked a moment later exited 1.

**Found by.** A tester of the [fix for hidden edits](storage-16-swapped-inputs-unnoticed.md).

**Cause.** Each rerun empties the scratch folder, in which excuses lie.

**Fix.** A rerun leaves them. They go as the output is published, and as a finished job is overwritten.

**Test.** `publishing::an_excuse_for_a_finished_job_outlives_the_first_host_and_not_the_job`.

**Cost.** An excuse for a finished job holds for all its reruns, so those miss a later edit that keeps size, date and excerpts.
