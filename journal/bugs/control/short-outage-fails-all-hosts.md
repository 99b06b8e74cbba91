# A short outage, a passing ENOSPC or five kills at a commit failed every host

**Showed.** Under 4 s of EIO on several hosts often failed a job. So did two restarts of GlusterFS, a moment's ENOSPC on the leader alone, and five kills of the leader's node in one commit.

**Found by** an independent test.

**Cause.** Outside faults spent the counts of attempts that are meant for bad work.

**Fix.** [Time decides](../../outside-faults.md), and a commit outlasts 49 kills unless the kernel was short of memory. That page has what was tried.

**Test.** The first six of `outside_faults`, and the tests of `timing::Outages`.

**Cost.** An error that lasts is reported 15 to 90 s later.
