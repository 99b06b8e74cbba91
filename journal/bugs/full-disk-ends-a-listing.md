# A disk that is full for some seconds ends a job that is listing its sources

**Showed.** With ENOSPC on `listings/*.listing`, `call` ended on all hosts within 10 s. The same command then finished.

**Found by** an independent test of [the rules for outside faults](../outside-faults.md).

**Cause.** A listing's error reaches the leader as text, so `coordinator/planner` takes it for one of the inputs, and tries again for only four seconds.

**Open.** Pass on the error's origin, and give it up by `timing::Outages`. That is not built.

**Test.** Expected to fail: `known_issues::outside_faults::a_listing_outlasts_a_full_disk`.
