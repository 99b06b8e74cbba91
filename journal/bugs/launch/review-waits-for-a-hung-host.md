# A host whose reads hung held up a review for seven minutes

**Showed.** One host had listed the sources alone. A second joined, and was asked to review them, but its reads never returned. All tasks were saved, and the job waited.

**Found by.** Seed 500000000128 of the simulator, once other changes had moved its course.

**Cause.** A listing is given four times as long as this epoch's longest. That epoch had seen none, so its three attempts got 20, 80 and 320 s.

**Fix.** Once such a review has stalled, the first host lists the source again, only to show how long that takes. The wait is then about two minutes, as for any other listing.

**Test.** `planner::tests::a_review_that_hangs_is_given_up_though_its_epoch_has_seen_no_listing`, and that seed.

**Cost.** One more listing for each review that has stalled before any has ended.
