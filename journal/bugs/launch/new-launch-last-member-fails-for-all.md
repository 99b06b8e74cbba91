# The last member's own fault ended the launch for hosts that were outside it

**Showed.** In the simulator, a sound host was cut off from storage while the only member had lost the mount of the inputs. Both exited 1.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** With one member, a task that fails everywhere cannot be told from a bad host. The failure was recorded, and every host passed it on.

**Fix.** It is still recorded, with its bad tasks. But the failure of an epoch of one host [ends no other](new-launch-one-wrong-mount-ends-paused-hosts.md), whether
they hear of it or read it in the log. They start a new launch, all together, and if that has several hosts its failure is final.

**Test.** `sick_hosts::a_host_that_wakes_after_the_last_member_has_failed_tries_for_itself`. The simulator no longer excuses it.

**Cost.** A real failure on a last member is repeated once by the hosts outside, excluded ones too, and `status` then shows their error.
