# The batch script believed an old state, or requeued for ever

**Showed.** An `--overwrite` job that was killed as it planned exited 0 with the old output. A `--dry-run` was requeued
without end.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** The script went by `logstep status` alone, which may be of an earlier job, or of none.

**Fix.** If every task exits 0, so does the script. After a stop or a kill, an ending in the status counts only if it
was not there before. It gives up once three requeues in a row have saved nothing.

**Test.** `examples::the_batch_script_does_not_take_an_earlier_ending_for_its_own` and
`the_batch_script_does_not_requeue_for_ever`.

**Cost.** A small file beside the job's log, while it is requeued.
