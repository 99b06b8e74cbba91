# Of two hosts, one that keeps falling silent is never named

**Showed.** The junior of two hosts was paused three times. It was dropped and came back each time, and was not excluded.
Each loss costs the wave that is under way.

**Cause.** With no third host, the leader cannot tell a host that is paused from a fault in its own link.

**Open.** Excluding the junior [at the third time](control-09-flapping-hosts.md) was tried, and blamed a sound host when
the leader's link was the bad one, as [shorter silences still do](new-control-junior-of-two-is-blamed.md). A host knows when
it has been paused, and could say so as it comes back.

**Test.** `membership::though_one_of_two_that_keeps_being_paused_should_be`, in `membership-sim`.

**Cost.** None.
