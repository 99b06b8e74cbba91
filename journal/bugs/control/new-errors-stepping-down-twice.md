# A leader that met its error again as it stepped down failed the job for all

**Showed.** The leader's host alone got `EACCES` on one record of the log, while the next epoch had to wait a few seconds for the other hosts. All exited 1.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A second request to [step down](new-errors-leader-cannot-use-one-folder.md) in one epoch was taken to show that no host could take over. But a leader's host
reads the log every three seconds, and on many hosts an epoch takes longer than that to change.

**Fix.** A member that has stepped down waits, until it has had to propose the next view itself. If it then meets its error again, it ends alone, unless another has stepped down too.

**Test.** `sick_hosts::a_leader_that_meets_its_error_again_as_it_steps_down_ends_no_other_host`.

**Cost.** None.
