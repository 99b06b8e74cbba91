# One hung write stops the heartbeat

**Showed.** After one write of the heartbeat that never returned, `status` moved only with saves. A host that is cut off may then take the others for dead, which was not tried.

**Found by.** An independent test.

**Cause.** One thread makes all those writes (`host/storage_threads`).

**Open.** A thread for each write mended it, and [was taken out again](../control/hung-call-hidden-by-other-work.md), since a seed of the simulator then met [another bug](losses-cost-more-than-their-share.md).

**Test.** `known_issues::errors::the_heartbeat_goes_on_after_a_write_that_hangs` is expected to fail.
