# A lock on the heartbeat file holds up the next epoch, a rerun and `status`

**Showed.** A leader vanished in the middle of a write to `heartbeat`. MooseFS kept the file locked, and its successor
waited 134 s. Also `mounts` 6, `large-outputs` 5a, and the hung read of `control` 1.

**Found by.** The review of the flaky tests, at bc4a6a6.

**Cause.** The file is only a hint, but every look at the log read it first, on the log's one thread and with no time
limit.

**Fix.** `HeartbeatReader` is the only way to read it. It reads on another thread, and after 3 s takes the heartbeat to
stand still. A read that never returns is made again after 10 s, then 20 s, and so on.

**Test.** `stalls::a_heartbeat_that_cannot_be_read_holds_up_neither_a_successor_nor_a_rerun_nor_the_status`.

**Cost.** A short-lived thread for each read. A locked file still costs 3 s.
