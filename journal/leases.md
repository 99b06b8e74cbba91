# Leases, and why they were removed

**Leases are gone.** They were added in f0f894c, and 1202b75 still has them, in `director/lease.rs` and `director/tenure.rs`.
A node could start tasks only while it held a *lease* from the leader, and the leader could renew leases only during its *tenure*.
They kept a promise that we had made stricter than anyone needed: that no saved task is ever *started* again. The promise is
now that no saved task is *dealt* again, and that exactly one attempt counts. The epoch's fence keeps that by itself.

The stricter promise was expensive. A lease could be renewed only by a tick that every node had answered, so one silent host
stopped task starts everywhere: from 67 a second to 1 on eight hosts. It delayed the first save after a kill by 0.7 s or more.
And it could never be kept in full, as the last section admits. The rest of this page describes the design as it was.

## The problem
A *stray*, a node that has been left out, may not know it, and still has tasks in its queue, or failed ones to retry. Its attempts
never count, but a user's command has side effects. A lease of three quarters of `--suspect-after` covered a node that
had been silent. It did not cover one that was dropped sooner, nor a whole launch that woke after a takeover and renewed
its own leases. `tests/processes/strays.rs` stages both: the old code started saved tasks 3 and 6 times.

## Dropped early
A tick needs every member, so any survivor knows when the old epoch's last lease ends. The new epoch maps at once, but
writes no record before then. That leaves the length of the lease. Only the last of these was built.

| Option | Why not |
| --- | --- |
| Keep 7.5 s, and skip the wait for hosts that are known to be dead | A firewall that rejects looks like death. And a host without storage ticks until it is dropped, so the first save would come after 18 s, against a goal of 13. |
| Keep 7.5 s, and hold back only the tasks that the stray may have | Nobody knows which: the leader may be the stray. |
| A fixed second | No task would ever start where ticks take half of that. |
| **A second, or four ticks if they are slow** | Chosen. A node uses a longer lease only one tick after it was announced, when all have heard. |

[The price](recovery.md): the first save comes 1.1 to 1.2 s after a kill, not 0.2 to 0.6 s, and about a second later
after a cut from storage. Pauses and other cuts cost nothing more. Where ticks take over 0.7 s, it comes later than 3 s.

## Taken over
Outsiders take over once the heartbeat has stood still for twice `--suspect-after` and 3 s. So the leader renews leases only
for `--suspect-after` and 2 s from the start of its host's last heartbeat. After a longer gap it must win a record, an
empty phase if need be. This covers a launch that is awake but cut from storage too, which the guide had not listed.

Reading the log after a gap was the first idea. But "not found" may be stale, and the outsider may have made up its mind
and be about to write. Only an append settles it. A new epoch would too, but would throw a wave away after every stall.

## In [the first simulator](first-simulator.md)
Its audit already excused no start of a saved task. It had passed because random storms do not reach these corners.
`logstep-sim campaigns 3000 --strays` aims at them, and all pass, as do 10,000 random ones (b028c0c). Without the wait,
9 of 1,000 such seeds fail, and without the tenure, 100. Our first two versions of that storm caught the missing wait in
none: their stragglers slowed the saves too.

## What is left
A node may be paused between the check of its lease and the start of a task. No design can close that.

Two corners could be closed and are not. A lease is known only to the nodes that saw it granted, so if all are killed
before it ends, a new launch does not wait for it. And a second launch counts by its own `--suspect-after`.
