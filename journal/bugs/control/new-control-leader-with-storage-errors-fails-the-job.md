# Errors of storage on the leader's host alone fail the job on all hosts

**Showed.** With `EIO` on the leader's reads of the log, or `ESTALE` on its listings, every host exited 1.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A commit's error was recorded as the job's failure at once. If even that failed, the host compared itself
with others only by a write.

**Fix.** With several hosts, such an error is first checked with witnesses, and the check now lists and reads the log
too. A host that alone fails it is excluded. Otherwise it records the failure and ends the launch. `ESTALE` counts as an
I/O error here, and for the judge.

**Test.** `sick_hosts::a_leader_whose_commits_meet_errors_that_no_other_host_does_hands_over`.

**Cost.** Two more requests in each check or trial of writing. Errors in other folders are a
[bug of their own](new-errors-leader-cannot-use-one-folder.md).
