# Ticks and waves

Code: `coordinator` and `aggregator.rs` in `crates/protocol`. Ticks are no longer in lock step: see [silent
hosts](silent-hosts.md). For a time waves could also run side by side, in [cells](cells.md).

## The problem

Thousands of nodes must share out ten million tasks, agree on which attempt at each counts, and
decide when to shuffle and when to save. No process may talk to all of them or keep a record for
each task, and any of them may vanish.

These choices were made on paper, before there was anything to measure. Where a figure is given, it
is of the design that was built.

## Dealing

| Option | Why not |
| --- | --- |
| A fixed share of the tasks for each rank | Nothing is taken over from a slow node, and every epoch renumbers the ranks. |
| Work stealing between neighbours | It needs a second protocol to decide which attempt counts, and a third to detect the end. |
| **Lock-step ticks on a tree** | Chosen. |

In a tick, sets of tasks are added up on the way to the leader and split again on the way down. A
task that two nodes finished is accepted from whichever comes first in the tree. The leader knows
sets, never who has what, so a new leader needs only the log and one round of reports. Saves and
waves are commands in the same ticks, so there is one protocol to get right and to simulate.

**What it cost, up to 1202b75.** A tick waits for every node. While a paused host is not yet suspected, nobody
gets new tasks, and a thread has only one in its queue. So a silent failure idles the cluster for
`--suspect-after`, less two tasks' time. With tasks of minutes that is nothing; with tasks of half
a second it is most of what a fault costs ([scale-earlier.md](scale-earlier.md)). Letting a tick go on without a
late subtree would mend it, and that is how ticks work now: see [silent-hosts.md](silent-hosts.md).

## Keys that are not complete yet

The first design shuffled every phase, and saved what the reducers kept. But a run names keys, not
ranks, so where it is written makes no difference to a later reader. Each node therefore saves its
own sorted map output, and nothing moves until its keys are complete. Each pair is then shuffled
exactly once, and the ranges are cut when all sizes are known, so a key that turns hot in the last
task is no surprise.

A job larger than memory is reduced in *waves* of as many keys as fit. Each run is sorted, so a wave
reads one stretch of each. Every byte is written once and read once, and receivers do not spill.
The other way, to have each reducer read its range from every run, makes N² small reads.

## Attempts

Every record carries its task's number, and every run the set of tasks that count. Failed attempts,
duplicates, and work undone by damage are all dropped by editing that set. It costs a few bytes a
pair, and no run is ever rewritten.

## Large pairs

A merge holds a record from each run, and a receiver a block from each sender. A pair of a quarter
of the budget cannot be held even five times. So a pair over 64 KiB goes to a file when it is made,
a stand-in travels, and only its reducer loads it, one at a time. Keys over 32 KiB are compared on
storage. Jobs with many large values paid for this in storage traffic, so those now [travel in fragments](python-tables.md#touching-storage-once), and only long keys go to a file.

## The output

Parts are written where they are reduced, and gathered in a staging folder. We first meant the rename
of that folder to be the commit. But two leaders of different epochs could then both rename, so a
record in the log decides first, and anyone who finds that record may finish the rename.
