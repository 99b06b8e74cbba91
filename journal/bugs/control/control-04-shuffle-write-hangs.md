# A write or read that hangs during a shuffle is never blamed on its host

**Showed.** With a giant key, and a host none of whose writes returned, the shuffle was done again for ever, and a sound
host was named. Also `known` 5.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** A sender may be waiting for the router, so none counted as holding a shuffle up, even while it wrote or read.
The stall was filed against whichever node had moved last, and each gave all work ten times as long.

**Fix.** A sender counts as holding the shuffle up unless one of its threads waits for the router. Writing the bytes
that other nodes send for a file is watched too. Such work stalls as soon as a shuffle would, and against its own host.
A stall lengthens the patience only with work of its kind.

**Test.** `slow_hosts::a_host_whose_writes_hang_in_a_shuffle_is_excluded`,
`health::tests::a_shuffle_that_a_sender_holds_up_counts_against_its_host_however_long_tasks_are`.

**Cost.** Two uncontended locks for each batch of blocks. The host is excluded at its second stall, after about 40 s.
