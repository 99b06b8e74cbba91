# A script that catches its last member's failure exits 1 if another host takes the step over

**Showed.** Of two hosts, one was paused. The step failed on the other, whose script caught `JobFailed` and ran another function instead. The first woke
and took the step over just before that, so the other was refused ("the job has changed") and exited 1. The output was right.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A [last member's failure ends no other host](new-launch-last-member-fails-for-all.md), but it does raise `JobFailed` there. So two scripts may see different outcomes of one step.

**Open.** No fix has been tried. The last member cannot wait for the others' verdict, since they may be dead. Passing its failure on again would bring back the worse bug,
in which one host's fault ends the job. A script could instead stand by once it finds that the step which failed for it has been taken over.

**Test.** `known_issues::hosts::a_script_that_catches_its_last_members_failure_ends_as_the_host_that_took_over`.

**Cost.** One host's status is 1, though the others finish. Scripts that do not catch `JobFailed` end at the failure, as they always did.
