# The second opinion on a listing waited for a write that nobody needed

**Showed.** In the simulator, one host of two had listed the sources alone. No write of the other returned, so its
review held the job up for seven minutes, and was then skipped.

**Cause.** A review wrote its pages like any listing, though only its totals are compared, and the first listing stays.

**Fix.** A review writes nothing. A first listing on such a host still holds up a job of two hosts, for 105 s or 84 times
as long as the longest listing has taken. A shorter wait would let a host that lacks a mount, and so is quick, decide alone.

**Test.** `planner::tests::a_review_writes_nothing_and_so_the_first_listing_stays`, and the simulator's `ChokedWrites`.

**Cost.** One more field in a batch's order.
