# One host of two whose writes hang holds up the listing

**Showed.** In the simulator, a job resumed on two hosts, of which one could hardly write. After five minutes 9 of 13 sources were still to list.

**Cause.** Two hosts list each batch, and each writes what it finds. With no third to ask, every batch waits out three ever longer attempts
of the bad host, and those do not count against it.

**Open.** No fix was tried. The second host could give only its totals, [as in a review](new-control-review-waits-for-a-write.md). Nothing is lost.

**Test.** `planner::tests::one_host_of_two_whose_writes_hang_does_not_hold_up_the_listing`.

**Cost.** None.
