# A missing `$BASH_ENV` passed for unchanged

**Showed.** If only some hosts had the file, or it was deleted as the job ran or before a resume, some tasks ran without it. The job exited 0 with a mix.

**Found by** a tester of [the fix before](new-stream-search-reached-too-far.md), which caused it.

**Cause.** Where there was no file, nothing was planned and nothing was checked.

**Fix.** A missing file counts as an empty one, as it does for bash, in the plan and in each attempt. At first nothing was planned if the variable itself was unset or empty, and a finished job
did not compare the file. Now no variable counts as an empty file too, and so does one of the system's, such as `/etc/profile`. Any difference is refused, between hosts, at a resume and
once the job has finished, until the user excuses it (`Binding::UnlessExcused`).

**Test.** The rows with the file `start` in `used_files::a_resume_refuses_any_change_to_what_saved_tasks_have_used` and `such_a_change_stops_a_running_job`,
`variables::a_resume_keeps_its_path_and_its_start_up_file` and `a_finished_job_is_refused_if_its_programs_or_modules_would_now_be_found_elsewhere`. The excuses are gone, and so is their test.

**Cost.** A host that lacks the file does no work. If the one that plans lacks it, those that have it do none. A resume from a login that lacks the site's variable takes the `mkdir` that the refusal gives.
