# On GlusterFS, a launch with no fault hung

**Showed.** Hosts 0 to 3 started 5 s before the others. After 270 s none had exited, and `kill -9` ended none.

**Found by** an independent test.

**Cause.** Four hosts renamed a draft over `STATE/waiting`, twice a second. GlusterFS 10.3 with two bricks deadlocks on that.

**Fix.** Each writer has a note of its own, and `status` takes the latest. A name for each seat would not do, since two allocations have the same seats.
The hosts' tables of mounts later brought the hang back, since hosts with equal tables wrote one name. Those files are now linked if absent.

**Test.** `outside_faults::hosts_that_wait_for_others_each_write_a_note_of_their_own`. On GlusterFS, 9 launches of 9 finished, where one of the first two used to hang.

**Cost.** `status` lists the state folder. Each launch leaves up to four small files until the job is complete.
