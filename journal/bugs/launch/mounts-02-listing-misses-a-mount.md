# `call` lost the lanes that one host could not see

**Showed.** With a pattern over two folders, one of them not mounted on one host, the samples that this host listed lost
reads. All exited 0.

**Found by.** The review of mounts, at bc4a6a6.

**Cause.** Each source was listed once, by any node, and believed.

**Fix.** Hosts that are far apart in the view list each batch until two of up to three, or else three, agree
(`coordinator/planner/inquiry`). The odd host is excluded, and a tie stops the job with both views. What a host has
listed alone is marked, and is listed again before the output is made if another host has joined.

**Test.** `no_lane_is_lost_with_the_mount_of_a_host_that_lists` in `crates/cli/tests/processes/views.rs`, and two tests
in `coordinator/planner/tests.rs`.

**Cost.** Listing takes two or three times the requests and the space, beside the map. The leader holds a few totals for
each batch under way. A listing's record has two more fields.
