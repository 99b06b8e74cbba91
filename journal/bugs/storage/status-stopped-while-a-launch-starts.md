# `status` said "stopped" if it could not read the heartbeat

**Showed.** Two hosts were killed as they read the output back, and were started again on a throttled file server. Twelve seconds later they were reading from it, and `status` said "stopped". That was so in 5 runs of 20.

**Found by.** The script of the review of large outputs that asks `status` during the last check.

**Cause.** The hosts were in a new epoch, and out of the reach of `status`, which so had only the heartbeat to go by. A trace showed that MooseFS held up the opening of that file for many seconds, presumably while the leader's writes waited behind its reads.
`status` gave up after 3 s, and took a heartbeat that it could not read for one that stood still. The first guess, a late note of a starting host, was wrong: there was no such note by then.

**Fix.** If no host can be reached and the read has not returned, `status` says "running", with no live nodes, and that it waits for the file system (`host/status/liveness.rs`).

**Test.** `status::tests::a_heartbeat_that_cannot_be_read_has_not_stopped`.

**Cost.** If the hosts are out of reach and the leader has died in a write, `status` says the same for as long as the server keeps that file locked. On MooseFS that can be two minutes.
