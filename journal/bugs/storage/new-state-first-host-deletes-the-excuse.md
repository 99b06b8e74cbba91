# The way out of a finished job's refusal worked only for the first host

**Showed.** After a `chmod` of the lanes and the `mkdir` that the error gave, one host passed the job, and any that looked a moment later exited 1.

**Found by.** A tester of the [fix for hidden edits](storage-16-swapped-inputs-unnoticed.md).

**Cause.** Each rerun empties the scratch folder, in which excuses lie.

**Fix.** A rerun leaves them. They [go just before an output is published](new-state-excuse-hides-later-edits.md).

**Test.** None now. It went with the excuses, which `--assume-unchanged` has replaced. For that option, see `publishing::the_word_on_which_a_sealed_job_is_published_serves_a_host_that_comes_after_that`.

**Cost.** None.
