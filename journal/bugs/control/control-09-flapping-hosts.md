# Hosts that keep being dropped are never excluded, and keep a wave from ending

**Showed.** Two hosts that fell silent in turn cost 13 epochs, with no output. One with a firewall on its nodes' port
was dropped again and again (`mounts` 10).

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** The epoch that dropped one let the other back in, and a dropped host had no trial to pass.

**Fix.** Every host remembers evictions for half an hour. At the third, the proposer excludes the host, which then stays
out four times as long at each relapse. A host that has died is a new one when it is restarted. Two that take turns
beside one steady host are excluded too, though no view has all three.

**Test.** `membership::a_host_that_keeps_being_dropped_is_excluded_the_third_time` and the test after it, in `membership-sim`.

**Cost.** A host that is paused three times in half an hour stays out for 10 s. Of only two hosts that keep
losing each other neither is excluded [unless it was paused](new-control-flapping-host-of-two-unnamed.md), since the leader's link may be the bad one. The junior just waits ever longer to rejoin.
