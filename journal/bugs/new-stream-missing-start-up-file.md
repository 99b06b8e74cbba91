# A missing `$BASH_ENV` passed for unchanged

**Showed.** If only some hosts had the file, or it was deleted as the job ran or before a resume, some tasks ran without it. The job exited 0 with a mix.

**Found by** a tester of [the fix before](new-stream-search-reached-too-far.md), which caused it.

**Cause.** Where there was no file, nothing was planned and nothing was checked.

**Fix.** A missing file counts as an empty one, as it does for bash, in the plan and in each attempt.

**Open.** The file is not compared if the variable itself is empty or leads to the system's file for the host that plans, or in one of two launches: a job may resume from a login that lacks the site's variable.
Nor is it compared when a finished job is run again, which keeps the old output. It is bound like a data file, so that a resume can be told to overlook it.

**Test.** In `streaming`: `a_start_up_file_that_comes_or_goes_as_the_job_runs_does_not_pass_for_unchanged` and `a_start_up_file_that_comes_or_goes_before_a_resume_does_not_pass_for_unchanged`.
Expected to fail: `a_finished_job_does_not_pass_for_unchanged_after_an_edit_of_its_start_up_file`.

**Cost.** A host that lacks the file does no work. If the one that plans lacks it, those that have it do none.
