# The first simulator

It ran the protocols' state machines inside a hand-written model of the node. That model has been deleted in favour of
[a simulator that runs the production code](simulator.md). This page is kept as it was written, for its findings and its
figures. Its commands work at 1202b75, and the types that it names are [those of that commit](README.md#old-names).

## The problem
The bugs that matter in recovery need two or three things to happen within milliseconds of each other. Tests on
real processes try few schedules, and cannot replay one. Two of the bugs below each
showed in one seed of 7,500.

## What runs
`crates/sim` runs hosts (see [membership.md](membership.md)) and their nodes in one thread, on one seed.

- **Production code:** membership, the registrar, the commit log, `Director`, `Desk`, `Ledger`, `Shape`, sketches and
  cuts, `Junction`, the tree's `Place`, `Topology`, `Router`, file names and the rule for sweeping.
- **Models:** the threads, sockets and files of `node/src`. A bug in that folder is not found here. Nor are
  combiners, large pairs, joined output, the last rename, or a changed plan simulated. Unit tests and the tests on real
  processes cover those.

A seed draws a job (0 to 200 tasks, one to three stages, groups, a hot key, stragglers, slow nodes) and a cluster (1 to 36
nodes, down to room for 20 pairs each). Up to 24 faults follow, each aimed just after some order or commit of the leader:
kills, pauses, cuts, stalls and crashes of storage, damaged files, stops, and power cuts with a restart on another cluster.

The checkers follow the durable log:

- The output equals a serial run's. Each pair carries how many values its key had, so a key split between reducers shows.
- Every attempt at a task marks its pairs, and the output has one attempt of each task.
- At every record, each pair of each saved task lies in a synced file with a synced name.
- Saved work shrinks only where a fault damaged a file. No file is deleted while the log names it.
- No phase is announced before it is durable. No member of the latest epoch starts a saved task.
- One seal, and nothing after it. Once faults stop, every host exits 0.

Eight planted bugs are caught in `make test`: pairs not synced, records not synced, no fence, a dropped frame, a block
dropped before the router, a task accepted twice, a run sent twice, and a sweep of live spills. All are planted in the
models. The dropped block and the run sent twice get past the engine's own audits, so they test the checkers.

`make simulate` on the code of 973cb48: 10,000 campaigns with 95,816 faults, 49,162 epochs, 53,526 waves (22,400 of them partial) and
11,124 repairs. All pass. `logstep-sim replay-campaign SEED` prints one.

In those runs a node that had been left out, and did not know it yet, started a batch with saved tasks 73 times. We took
that for unavoidable, but it was a bug in the lease: see [the independent check](independent-check.md).

## Bugs found
| Bug | Effect | Found by | Fix |
| --- | --- | --- | --- |
| A mended input with another number of tasks shifts the tasks of later inputs. The resume check passed if the saved ones stayed inside their input. | **Wrong answer** | a unit test | 5f979f2 |
| Work undone by damage came back when the log was read under a new plan's groups. | Wrong answer | reading | 5f979f2 |
| A save under way when damage was found put old attempts in the place of new ones that a wave had read. | Output mixed two attempts | reading; 2 of 15,000 seeds | f5e3df6 |
| Tasks lost to damage were dealt while a save of them was being committed. | Saved task run again | 2 of 15,000 seeds | 462cb6c |
| A woken node took orders that had lain in its socket for fresh. | Saved task run again | reading | f5e3df6 |
| A commit failed but took effect. The leader's halt then lost to its own record, and it waited for an epoch that never came. | Hang | reading | 260a2d5 |
| Absurd times, demands or ranks from a peer. | Panic | reading; a property test; the fuzzer finds the first | f5e3df6 |
| With plain CRC-32, zeros pass for empty frames, and some runs of ones for short ones. | Damage unseen | the fuzzer | 138b875 |

Our wrong guess: the first 6,000 seeds all passed, with the third and fourth bugs in the code. They need damage to a spill
that is in a save and a wave at once. We aimed half of all damage at spills, ran 15,000, and saw them. The few hundred seeds of
`make test` would not, so each has a unit test. The test of random seeds also fails if
they stop reaching repairs, rejected claims, fenced leaders and other such corners.

## Scale
`logstep-sim scale-campaign HOSTS`, one seed, with the changes of 2ff2cb5 on 8c6b4ab. Two stages, eight groups, four tasks a
node, eight nodes a host. After the first save 1% of the hosts are killed, the leader's among them, 1% paused and 1% cut off.
Every run's output is checked. Figures are the busiest node's, unless marked; "worst" leaves out the leaders. Hosts' own
traffic is in [membership.md](membership.md).

| Nodes | 1,000 | 8,000 | 32,000 | 64,000 |
| --- | --- | --- | --- | --- |
| Simulated seconds | 20 | 20 | 21 | 24 |
| Epochs | 2 | 2 | 2 | 2 |
| Waves | 5 | 4 | 4 | 4 |
| Peers | 28 | 78 | 141 | 125 |
| Control messages a tick | 9 | 9 | 9 | 9 |
| Shuffle frames a wave | 19 | 68 | 132 | 119 |
| Bytes in the router | 19,333 | 52,380 | 97,196 | 122,719 |
| Control bytes a tick, median | 379 | 1,963 | 4,911 | 13,977 |
| Control bytes a tick, worst | 4,637 | 33,084 | 120,394 | 233,987 |
| Control memory without cuts, median | 369 | 291 | 206 | 301 |
| Control memory without cuts, 99th percentile | 6,842 | 12,161 | 8,970 | 16,423 |
| Control memory without cuts, worst | 23,026 | 135,843 | 567,496 | 1,101,750 |
| Control memory without cuts, leader | 181,239 | 1,082,051 | 4,490,316 | 8,766,076 |
| Cuts of the first stage, median | 4,640 | 34,770 | 109,317 | 255,107 |
| Cuts of the last stage | 5,355 | 41,390 | 162,382 | 326,665 |
| Member list, bytes | 5,951 | 47,515 | 189,947 | 380,006 |
| Largest phase record, bytes | 47,329 | 411,046 | 1,650,589 | 3,300,029 |

Control messages do not grow, peers stay within 150, and an ordinary node's task sets do not grow. **Cuts, the top of the
tree and the leader still grow in proportion to N, which misses the goal of log N.** [What grows with the cluster](log-n.md)
has the reasons, and a job of many small groups, whose first stage's cuts do not grow.

The simulator counts messages and bytes; it does not measure a real node's resident memory, nor charge time for CPU or
bandwidth. The largest run takes about 45 minutes of one core, and 13 GB.
