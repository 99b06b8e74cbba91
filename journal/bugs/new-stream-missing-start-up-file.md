# A missing `$BASH_ENV` passed for unchanged

**Showed.** If only some hosts had the file, or it was deleted as the job ran or before a resume, some tasks ran without it. The job exited 0 with a mix.

**Found by** a tester of [the fix before](new-stream-search-reached-too-far.md), which caused it.

**Cause.** Where there was no file, nothing was planned and nothing was checked.

**Fix.** A missing file counts as an empty one, as it does for bash, in the plan and in each attempt. At first nothing was planned if the variable itself was unset or empty, and a finished job
did not compare the file. Now no variable counts as an empty file too, and so does one of the system's, such as `/etc/profile`. Any difference is refused, between hosts, at a resume and
once the job has finished, until the user excuses it (`Binding::UnlessExcused`).

**Test.** In `streaming`: `a_start_up_file_that_comes_or_goes_as_the_job_runs_does_not_pass_for_unchanged`, `a_start_up_file_that_comes_or_goes_before_a_resume_does_not_pass_for_unchanged`,
`a_start_up_file_counts_if_only_one_launch_has_the_variable_and_once_the_job_has_finished` and `a_late_host_whose_start_up_file_is_excused_exits_with_the_others_and_no_rerun_is_excused`.

**Cost.** A host that lacks the file does no work. If the one that plans lacks it, those that have it do none. A resume from a login that lacks the site's variable takes the `mkdir` that the refusal gives.
