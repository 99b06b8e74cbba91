# A leader that alone cannot use one folder fails the job on all hosts

**Showed.** With `ESTALE` on the leader's writes in `log`, or `EIO` on its opens in `out`, every host exited 1.

**Cause.** The leader compared itself with its witnesses by a chore that only read the log, and wrote in `runs`. It
passed, so the error was taken for everybody's.

**Fix.** The chore makes each kind of call that a commit does, in each folder that the job writes in. So does the trial
that lets an excluded host return.

**Test.** `sick_hosts::a_leader_that_alone_cannot_use_one_folder_is_excluded_and_exits_with_the_others`.

**Cost.** About 80 more requests in each check or trial of writing. An error that strikes the leader only on some
particular file, or only in the folder above the output, still fails the job, and the same command resumes it.
