# Of two hosts, one that kept being paused was never named

**Showed.** The junior of two hosts was paused three times. It was dropped and came back each time, and was not excluded.
Each loss costs the wave that is under way.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** With no third host, the leader cannot tell a host that is paused from a fault in its own link.

**Fix.** A host sees a pause in its own clock, and says so as it comes back. One that has said so twice is excluded
[at its third loss](control-09-flapping-hosts.md). If it is the link that fails, [neither end can be told from the other](new-control-junior-of-two-is-blamed.md).

**Test.** `membership::though_one_of_two_that_keeps_being_paused_is`, in `membership-sim`.

**Cost.** One more flag in a notice.
