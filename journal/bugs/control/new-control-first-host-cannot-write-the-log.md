# A first host that cannot write the log keeps the job from being launched

**Showed.** Host 0 of three got `ESTALE` on every new record. It tried again for as long as that lasted, and the others
waited.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** An error that may pass was retried with no limit, and the host kept its turn.

**Fix.** After such a proposal it leaves the launch to the next applicant, until its next look at the log.

**Test.** `sick_hosts::a_first_host_that_cannot_write_the_log_leaves_the_launch_to_another`.

**Cost.** After an outage of storage at the start, the first host may join only in a later epoch. Two such hosts at the
head of the list may take several turns to get past.
