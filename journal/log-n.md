# What grows with the cluster

The figures are of the first version, from [the first simulator](first-simulator.md). Since then
[manifests](manifests.md) have taken the lists of files out of a phase's record and the ledger. A *cut* here is a
splitter, the key at which one reducer's range ends and the next begins, and not a cut of the network.

**The goal:** a node's peers, control messages and memory grow no faster than log N, apart from the member list.
**It is met in part.** Messages and peers are bounded, and an ordinary node's task sets and grouped cuts no longer grow.
The cuts of a stage without groups still grow with N at every node, and so does everything at the top of the tree.

## The problem

Orders were split by rank, but every node got whole the sets of saved, decided and unsaved tasks, the wave's groups, and a
cut for every reducer. Reading the real node, we also found a table of every rank's team, and a second copy of the member list.

The first simulator's `scale-campaign` (last at 1202b75) gives each figure for the median node, the 99th percentile, the worst and the leader
([the job and its failures](first-simulator.md#scale)). *Memory* is the most that a node has at once of reports or orders, and of
task sets. It is counted as encoded; decoded, a stretch of tasks takes 16 bytes where it had 2 to 4. It is not resident
memory, and the leader's figure leaves out its ledger.

## Chosen: a branch hears only of what it has

Each inner node's `Aggregator` remembers, for each branch, the tasks that it was dealt or has claimed since they were last
saved, and the groups that it has pairs of. Task sets are cut down to those on the way down, and cuts to the ranges that
meet those groups, with the branch's own. A key that falls in a range left out halts the job; it is never sent astray.
A leaf remembers nothing. Consumed units only free cached copies, so everyone hears of the lowest 16 stretches.

Bytes, before → after, with `--group-tasks 32 --radix 8x4`: more nodes take more patients of the same size. One seed.
Both are builds on 8c6b4ab: with the changes of ae12bf0, and with those of 2ff2cb5 too.

| Nodes | 1,000 | 8,000 | 64,000 |
| --- | --- | --- | --- |
| Memory without cuts: median | 1,085 → **426** | 6,322 → **386** | 49,113 → **384** |
| 99th percentile | 7,187 → 7,488 | 7,337 → 6,986 | 50,084 → 25,278 |
| worst | 27,867 → 27,933 | 202,556 → 203,224 | 1.71 M → 1.72 M |
| leader | 221,149 → 221,260 | 1.62 M → 1.62 M | 13.6 M → 13.7 M |
| Cuts of the first stage: median | 7,628 → **391** | 60,784 → **401** | 527,728 → **405** |
| 99th percentile | 7,628 → 1,717 | 60,784 → 2,539 | 527,728 → 2,891 |
| worst | 7,628 → 3,675 | 60,784 → 15,678 | 527,728 → 152,435 |
| Cuts of the last stage: all nodes | 6,136 → 5,373 | 48,083 → 41,319 | 434,433 → 326,805 |
| Sent and got in a tick, cuts and all: median | 779 → 272 | 6,518 → 1,023 | 58,469 → 4,422 |
| 99th percentile | 3,878 → 1,535 | 29,208 → 5,750 | 251,170 → 36,541 |
| worst | 4,843 → 3,081 | 48,619 → 23,412 | 459,029 → 210,557 |
| leader | 9,311 → 8,223 | 88,778 → 72,706 | 764,492 → 610,412 |
| The member list | 5,951 | 47,515 | 380,006 |

**Cuts shrink only if groups are small beside the cluster.** With eight groups in all and `auto`, the median's first-stage
cuts went from 6,365, 53,044 and 462,704 bytes to 4,640, 34,770 and 255,107. Its memory without them still went from 559,
4,331 and 32,129 to 369, 291 and 301. A patient of 10,000 tasks on 8,000 nodes is nearer this case than the table's.

Nothing else changed: 300 random campaigns had the same 13,619,763 events before and after. Ten million tiny tasks on 128
real nodes took 8.6 to 9.1 s of CPU before and 8.9 to 9.0 after, in three alternating runs on a busy machine.

The topology now keeps a row for each stretch of equal hosts (6d02eb0), and a node holds the member list once (20c087d).

## Cuts: what was not built

A node with pairs for every reducer must know every cut, unless someone else reads its keys. Such a cut takes about 5 bytes:
less than the reducer's 6 in the member list, or the 8 that head each block sent to it. For a node of 1 GiB, all cuts are
0.02% of a full wave at 8,000 nodes, and 0.2% at 64,000. We weighed these against that, on paper only:

- **Relays that route by key** need only the cuts of their next hops, and are the one way to log N. Every relay would parse
  and split every block, and the audit from sender to reducer would go.
- **Two shuffles,** coarse and then fine, need 2√N cuts and move every pair twice.
- **Streaming the cuts** saves the memory but not the bytes, and the messages then grow instead. Each sender starts at another
  rank, to spread the load, so one stream cannot serve all.
- **Naming a node's keys** would make the last stage's row flat, since a simulated node has about eight pairs. It would
  gain nothing for a node with more keys than there are reducers.

## Peers: a constant, not a logarithm

`auto` keeps at most 141 links for shuffles, so 150 peers, at any size; it adds rounds instead. Below that limit the count
is not smooth. We tried a limit of c·log₂ N in `topology/auto.rs`. The table has the links, and what `auto`'s own model
then charges for 16 KiB a pair, with 32 MiB of buffers.

| Hosts × nodes | `auto` | c = 8 | c = 6 | c = 4 | `--radix 8x4` |
| --- | --- | --- | --- | --- | --- |
| 128 × 8 | 134 | 63, +33% | 31, +51% | 31, +51% | 20, +118% |
| 300 × 8 | 106 | 51, +11% | 51, +11% | 41, +11% | 25, +96% |
| 1,000 × 8 | 71 | 71, the same | 71, the same | 36, +35% | 27, +83% |
| 250 × 32 | 71 | 71, the same | 71, the same | 36, +29% | 27, +72% |
| 8,000 × 8 | 119 | 119, the same | 66, +7% | 43, +33% | 33, +82% |
| 2,000 × 32 | 119 | 119, the same | 66, +31% | 63, +33% | 33, +115% |

At 1,024 nodes it would give up 8x128, which [won on real machines](scale-earlier.md), and at 8,000 a loose limit changes nothing.
So `auto` stays. For links that grow as log N, give a radix. In the simulator's runs at 1,000, 8,000 and 64,000 nodes, the
busiest node sent to 26, 31 and 35 peers under `8x4`, and to 28, 78 and 125 under `auto`.

## Still O(N)

- **The cuts of a stage without groups,** which the last stage always is, at every node that has pairs of it. They are why
  the median's bytes a tick still grow.
- **The top of the tree.** A node handles up to some 200 bytes for each node below it: samples, claims, and the names of
  runs. The leader's eight children have an eighth of the cluster each. The 99th percentile grew too at 64,000 nodes; its
  25 KB would fit a node with 125 below it, but we did not trace it.
- **The leader:** its sketch, its tables of ranks, its ledger, and a phase's record, which is 3.3 MB at 64,000 nodes.
  Mending that needs branches that accept tasks and write manifests of their own.
- **The member list.** Hosts of uneven sizes also cost up to 12 bytes for each team.
