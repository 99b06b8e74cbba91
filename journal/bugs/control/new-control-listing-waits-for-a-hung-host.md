# A listing waited for ever for a host whose writes hung

**Showed.** The disk was full for four seconds as two hosts listed the sources. The job then never went on.

**Found by** the author, in the simulator.

**Cause.** The sound host had used up its three tries at once. Only the other was asked again, and none of its writes returned.

**Fix.** Each stall gives the hosts that have failed one more try.

**Test.** `planner::tests::nor_if_the_other_has_just_met_errors_that_pass`.

**Cost.** None.
