# A leader that alone cannot use one folder fails the job on all hosts

**Showed.** With `ESTALE` on the leader's writes in `log`, or `EIO` on its opens in `out`, every host exited 1.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The leader compared itself with its witnesses by a chore that only read the log, and wrote in `runs`. It
passed, so the error was taken for everybody's.

**Fix.** The chore makes each kind of call that a commit does, in each folder that the job writes in. So does the trial
that lets an excluded host return. No chore tries every file, so unless a witness fails too, the leader steps down all the same, and rejoins as
a junior. The job fails once a third leader has met such an error. One that [meets it again](new-errors-stepping-down-twice.md) meanwhile counts once. Excluding it instead was tried, and blamed sound hosts after an outage.

**Test.** In `sick_hosts`: `a_leader_that_alone_cannot_use_one_folder_is_excluded_and_exits_with_the_others`,
`a_leader_that_alone_cannot_use_one_file_leaves_the_job_to_another`, and `an_error_that_every_leader_meets_fails_the_job_and_blames_no_host`.

**Cost.** About 80 more requests in each check or trial of writing. A real error on one file is met by up to three leaders, and each
that steps down loses its unsaved work. The count runs for as long as the command does, so a third such incident fails the job, and the same command resumes it.
