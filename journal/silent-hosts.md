# Going on while a host is silent

Code: `aggregator.rs`, `coordinator/task_queue.rs` and `coordinator/save.rs` in `crates/protocol`, since 1fee418. What a *series* of silent hosts needs is in [streams of failures](streams-of-failures.md).

## The problem

A host that is paused or cut off is dropped only after `--suspect-after`, 10 s by default. At 1202b75 a tick waited for every
node, so for those 10 s nobody started a task. With a loss every 30 s, that is a third of the cluster's time. Ticks had to wait
because of [leases](leases.md), which served a promise that we have since given up.

## Ticks that wait for nobody

Each node still sends one report and waits for its answer, so it can never be dealt twice for the same request. But its parent
waits for it only 50 to 200 ms longer than usual, and only once. After that the sums go on without it, and its report joins a
later sum whenever it comes. Three things had leaned on the lock step:

- **Commands** are now pushed down the tree at once, to late branches too. Links keep their order, so every node sees the leader's
  decisions in the order in which they were made, and a save still finds on each node just the tasks accepted before it.
- **"Everyone has heard"** used to mean one tick later. Orders now carry a sequence number, and a report carries the lowest that
  its nodes have obeyed. The leader waits for that number after damage.
- **A save** is committed without the nodes that are silent. Their answers, should they come, are dropped.

One case was new, and would have lost pairs. A node can now be told to forget a damaged spill while its claim to those tasks is
on its way up. It reports such a task as lost if the claim is then accepted.

## Nodes below a silent one, and a silent leader

That helps every node that can still reach the leader. It does not help the eighth of the tree below a silent node, nor anyone
if the leader is silent.

| Option | Why not |
| --- | --- |
| Orphans dial their grandparent | A second protocol for the tree, and it does nothing for a silent leader. |
| Replace a silent leader after a second | `--suspect-after` would no longer mean what it says, and a busy machine would see epoch after epoch. |
| Deal every node 15 s of tasks ahead | Every job pays for it. Groups are completed later and less evenly, so more pairs wait in memory. |
| **A reserve** | Chosen, and the only one built. |

Every assignment names a share of the tasks that the leader will deal *last*, enough for `--suspect-after` and a recovery. They
are not dealt, so naming them costs a range in each message. A node whose orders are 200 ms overdue starts on its share, and
says so in its next report, to this leader or the next. Since the rest of the cluster works from the front, nothing is done
twice until the job is nearly over. The leader then deals the rest of the groups that were begun, so that their pairs do not
wait in memory until the end. Where the leader had been sparing storage, a node runs no more at once than it had been allowed.

Nodes now also keep their queues from one epoch to the next. That is why hosts that join stop nobody.

## Figures

`bench/recovery silence`, on the rig: 16 hosts of two nodes, with tasks that sleep for half a second. The figure is the rate of
*first* starts on the other hosts in the 13 s after the fault, over their rate in the 6 s before. The machine was shared with
other work, and all 16 hosts shared four cores, so the figures vary by several percent either way.

| | 1202b75, one run | 4478dc0, three runs | Goal |
| --- | --- | --- | --- |
| A host paused | 0.30 | 0.98, 1.01, 1.03 | 0.85 |
| A host cut off | 0.30 | 0.99, 1.00, 0.94 | 0.85 |
| The leader paused | 0.30 | 0.99, 0.98, 0.99 | |
| The leader cut off | 0.29 | 1.01, 0.95, 0.95 | |
| Four hosts join (over 3 s) | 1.09 | 1.01, 0.89, 1.08 | |

Within the 10 s of silence itself, 1202b75 started no task at all after the first second. It did not stop for joining hosts in
this test either, since its queues outlasted the new epoch's start.

## What is left

- The slices of a large gzip file must start in order, so they are never in a reserve. A job that has only those still waits for a
  silent leader.
- In the last seconds of a job the reserve is all that is left, and orphans may repeat what the others are doing.
- A host that is cut off works through its reserve in vain. It repeated 64 to 93 tasks in the runs above, which cost only its own time.
- A wave still needs all its members, so pairs pile up during a silence, and may spill. See [cells](cells.md).

## How much of the job may be in reserve
In a short job the reserves at first covered nearly all pending tasks. On a loaded machine `silence.rs` then failed: a host below a
silent one ran 34 tasks of its reserve, and the leader dealt the same ones to the others. The answer was right, but the work was wasted.
Reserves now come from the last half of what is pending. That only puts the collision off: a silence that lasts for half of the rest
of the map still causes it. The figures above were taken before this change.

## With 0.2.0

`bench/recovery silence --repeats 1` failed at first. Its mappers look for a file that appears as they run, which [a watched job](watching-jobs.md) rightly takes for a changed input.
With `--host-path` for that file, the other hosts' rate was 1.08 to 1.15 times the usual during each silence, and 0.88 while four joined. The machine was crowded.
