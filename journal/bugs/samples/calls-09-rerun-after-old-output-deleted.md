# A finished job's command failed once the reused output was deleted

**Showed.** The guide says to delete the old output. The same command then exited 1, with "cannot read
old/evidence/manifest.json".

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** A rerun plans the job to see whether it has changed, and planning opens each output of `--reuse`.

**Fix.** If the plan of a finished job fails, the job may check itself against its own output (`Job::plan_by_output`). A campaign
does so if a reused output is gone. Each sample must be one that its own output could stand for, and the engine compares the rest
of the plan as ever. So a change is still refused.

**Test.** `a_finished_job_needs_nothing_of_the_output_that_it_reused_and_still_notices_changes`.

**Cost.** One more method of `Job`, with a default.
