# A script that catches its last member's failure exits 1 if another host takes the step over

**Showed.** Of two hosts, one was paused. The step failed on the other, whose script caught `JobFailed` and ran another function instead. The first woke
and took the step over just before that, so the other was refused ("the job has changed") and exited 1. The output was right.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A [last member's failure ends no other host](../launch/new-launch-last-member-fails-for-all.md), but it does raise `JobFailed` there. So two scripts may see different outcomes of one step.

**Fix.** At its next step, or at the end of its block, a script looks whether others have finished the step that failed for it. If so, it starts again, and reuses that step as they do.
If they finish it only later, it is still refused, and exits 1 while they go on. It cannot wait for them, since they may be dead.

**Test.** `python::a_script_that_catches_its_last_members_failure_ends_as_the_host_that_took_over`.

**Cost.** None.
