# One host of two whose writes hang held up the listing

**Showed.** In the simulator, a job resumed on two hosts, of which one could hardly write. After five minutes 9 of 13 sources were still to list.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Two hosts list each batch, and each wrote what it found. With no third to ask, every batch waited out three ever longer attempts
of the bad host, and those did not count against it.

**Fix.** Once one host of two has listed a batch, the other gives only its totals, [as in a review](../control/new-control-review-waits-for-a-write.md). A host
that has been overdue is from then on asked second. So each listing still has both votes. If its reads hang too, it is excluded after the first batch
that it has failed to list, and reviews the other's listings if it returns.

**Test.** `planner::tests::one_host_of_two_whose_writes_hang_does_not_hold_up_the_listing`, and `one_host_of_two_that_lists_nothing_is_excluded`.

**Cost.** One wait of 5 to 20 s in each epoch. After that the two list a batch in turn, and not side by side.
