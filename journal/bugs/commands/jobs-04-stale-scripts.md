# An edit to a script left the old output in place

**Showed.** `stream` missed helpers such as `"$(dirname "$0")/h.sh"`, modules of a package, and exported variables. Even
with `--overwrite` it exited 0 with the old output, and a resume mixed two versions.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Whatever the search of the command did not find counted as unchanged.

**Fix.** A job now says what it cannot compare (`Job::uncompared`). If there is anything, `--overwrite` runs it again
once it has finished, and without that option it warns that the output is the earlier one. A host that comes late to the
finishing run does not start the work again (`launch/again.rs`). For a resume, the search no longer tries to work out
paths: any script that is mentioned counts, in every folder that is known, and so do whole packages, the variables that the command names, and
exported functions. Data files are [still open](new-stream-resume-mixes-unnamed-data.md).

**Test.** `overwrite::a_finished_job_is_kept_under_overwrite_only_if_nothing_is_uncompared`,
`a_late_host_does_not_start_the_work_again_but_joins_those_that_do`,
`variables::another_value_of_a_variable_or_a_function_that_the_command_names_is_refused`, and
`used_files::a_resume_refuses_any_change_to_what_saved_tasks_have_used`. The search has given way to [a watcher](../../watching-jobs.md).

**Cost.** `--overwrite` on a finished job of commands takes the whole job's time, where it took none. A late host with
that option waits for `--start-wait` before it exits. Some resumes are refused for a script or a variable that did not
matter, and each attempt opens more scripts.

**Why that cost stays.** Once tasks were traced, the job was kept if a digest of each host's variables, programs and local files still held. An independent test got stale outputs from that within minutes: by a module in `/usr`, a log in `/var`,
a database on a socket, and a variable of Slurm's in a script. So it was taken out again, and no better rule exists.
Reading a variable or the clock takes no system call, and both differ in every batch job. So a program that goes by today's date looks like one that does not, and a rule that kept the second's output would keep the first's,
against the one option that asks for a new one. To keep a finished job, leave out `--overwrite`.
