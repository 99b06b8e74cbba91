# A disk that is full for some seconds ends a job that is listing its sources

**Showed.** With ENOSPC on `listings/*.listing`, `call` ended on all hosts within 10 s. The same command then finished.

**Found by** an independent test of [the rules for outside faults](../../outside-faults.md).

**Cause.** A listing's error reached the leader as text, so `coordinator/planner` took it for one of the inputs, and tried again for only four seconds.

**Fix.** The node also says whether the error may be an outage. Such a listing is tried for as long as any other work that storage fails.

**Test.** `outside_faults::a_listing_outlasts_a_full_disk`.

**Cost.** A disk that stays full ends the launch after 30 s.
