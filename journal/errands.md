# Errands

Code: `crates/protocol/src/coordinator/{errands,assembly}.rs`, `crates/protocol/src/message/errand.rs` and `crates/node/src/errands.rs`. This is step 7 of [teams](teams.md).

## The problem
Auditing, joining, reading back, delivering and clearing up were *steps*. The leader cut a list into one share for each node, and waited for all nodes, even those with an empty share.

- One silent host held up the output until membership dropped it, and the next epoch began the round again.
- A delivery needed all nodes, so teams and deliveries took turns.
- Nothing limited the reading. On [250 machines](where-the-time-goes.md#what-stands-in-the-way), all CRAMs were read back the moment that the map was over. The server offered 190 MB/s to a link of 100, dropped connections, and that cost 69 s of 376.

## The design
An *errand* is a piece of such a list, for all threads of one node: about 64 MiB a thread, or an even share if the list is short. So a small output still takes one tick.
The leader deals one at a time to each node that is free, within a window like the map's.

### How the leader learns of a lost errand
| Option | Outcome |
| --- | --- |
| Membership tells it which ranks are gone | Not built. It misses a silent host, and orders or answers that are lost while the tree is built anew. |
| Each errand is a step of a team of one | Not built. A node is in one team at a time, so it could not deliver while it reduces. |
| **Each report lists the tickets at work** | Chosen. One that is missing after its orders have been seen is lost, whatever the cause. Tickets are consecutive, so the list is a few ranges. |

A silent node's errand waits 3 s more. A node counts as silent after as little as 250 ms, and a crowded machine would otherwise do much work twice.

### An attempt that wakes late
The first answer counts, and other attempts are recalled. Joins, links and readings were safe already, since a node of an earlier epoch could wake in them. Two things were not.

- **Its errors.** It may find its folder gone. That would have ended the epoch, and counted against its host. The node cannot know that it is stale, and a recall may still be on its way.
  So it keeps an error to itself until the leader has answered a later report. Those orders have the recall, if there is one.
- **Its parcel.** It could put back a folder that another node has delivered, and that the user has taken away. Two attempts would also share a folder in the outbox, and one could delete what the other publishes.
  So a parcel is never dealt twice. The delivery ends without it, and the next closes the outbox, as a new leader would, before it takes that group again.

### The throttle
Errands have a window of their own for each purpose, fed by the map's probe. We did not share the map's: that counts tasks which mostly compute, and would let as many pure readers start. And one long early reading would hold up the joins.
A stretch of a joined file is now at most 1 GiB. It was a 256th of the file, which a lost writer would have had to do again.

### Deliveries beside waves
The assembly is no longer an activity of all nodes. Three things had relied on that.

- `health` took any new wave to mean that failed work had succeeded. A failed errand now stays open until a delivery succeeds, or the parts change.
- A discard may now come while a delivery is planned, which would then lack files. It ends the delivery.
- An errand's bytes would hide a reducer that hangs. They count as a save's do.

The last stage still waits for the deliveries, since one may find an input changed, or set a group aside.

## Checks
Seeds from 220,000,000,000 pause a host in an errand, with `--suspect-after` so long that it is never dropped. The job must end without it, or it wakes some calls later. If it was packing a parcel, the user takes that folder away just before.
The model checker has a node that falls silent in the link, and makes it once its leader has ended, in every interleaving with a rival. `crates/sim/old-bugs.toml` plants the risks under "Errands".
