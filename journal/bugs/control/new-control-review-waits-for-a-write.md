# The second opinion on a listing waited for a write that nobody needed

**Showed.** In the simulator, one host of two had listed the sources alone. No write of the other returned, so its
review held the job up for seven minutes, and was then skipped.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A review wrote its pages like any listing, though only its totals are compared, and the first listing stays.

**Fix.** A review writes nothing. Nor does [the second lister of two](../launch/new-launch-second-lister-cannot-write.md), once it has been overdue.

**Test.** `planner::tests::a_review_writes_nothing_and_so_the_first_listing_stays`, and the simulator's `ChokedWrites`.

**Cost.** One more field in a batch's order.
