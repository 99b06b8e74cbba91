# The shuffle

Code: `crates/collective/src/router` and `topology`, driven by `crates/net/src/mesh`. The figures are from before [links
between hosts were encrypted](encryption.md). "Bytes a pair" are what each node sends to each other node, and the
*floor* is the same exchange over bare sockets.

**The problem.** 8,000 nodes that all send to each other need 64 million links. On 1,024 processes over 128 hosts,
bare sockets took 3.4 s for a direct exchange of 16 B a pair, and 0.047 s in four rounds. But relaying a round at a
time needs memory for all that passes through, and one hot reducer then overflows the bystanders.

**Chosen: one streaming router** (`collective::router`), with a hop inside the host and then Bruck steps over hosts.
Each link and stage has a window of credit, of 1 to 200 KiB as memory allows. Radix 2 and direct are its settings.

All figures below are from one 32-core machine over loopback, which others were using too. Its load is given where it
was heavy. Compare within a table. Nothing here was measured across a real network.

## How many rounds

`bench/shuffle --exchanges 5 --sizes 64 1024 16384`, 128 nodes, at a load of 130 to 300, which makes every time some
four times what it was at 30. Milliseconds: the median, and the worst, of three alternating launches.

| | Peers | Messages at 64 B | 64 B a pair | 1 KiB | 16 KiB |
| --- | --- | --- | --- | --- | --- |
| auto | 10 or 21 | 1,280 | 31 (32) | 42 (42) | 205 (275) |
| 2, seven rounds | 7 | 896 | 25 (34) | 46 (59) | 384 (535) |
| 4x4x3x3 | 10 | 1,280 | 23 (50) | 45 (56) | 305 (457) |
| 6x5x5 | 13 | 1,664 | 32 (33) | 32 (78) | 358 (479) |
| 12x11 | 21 | 2,688 | 26 (61) | 44 (78) | 226 (289) |
| direct | 127 | 16,256 | 104 (119) | 99 (101) | 131 (213) |
| Bare sockets, best radix | | | 14 (28) | 25 (31) | 122 (124) |
| Open MPI, its better algorithm | 127 | | 163 (178) | 171 (192) | 238 (273) |

Against Open MPI, auto was 5.8x, 4.0x and 1.08x as fast, and in the worst round 3.4x, 3.1x and 0.87x. The last misses
the goal. Two, three and four rounds cannot be told apart for small blocks in this noise.

**Direct wins from about 16 KiB a pair** at this size. Seven exchanges, start-up included, cost 8.5 to 9.0 s of CPU
direct against 5.8 to 6.3 s in two rounds at 8 KiB, and 10.2 to 11.1 against 10.0 to 10.6 at 16 KiB. So `auto` keeps
several plans over the same links, and picks one for each exchange by a model in which a message costs as much as
moving 16,000 bytes. That figure was 20,000 for the table above, and was lowered because of it.

**We are at about twice the floor on loopback**, where only CPU counts. With 16 hosts of 8 nodes, each pinned to a core:

| Milliseconds, three alternating launches | 256 B | 2 KiB | 16 KiB | 128 KiB |
| --- | --- | --- | --- | --- |
| auto | 6.0 to 8.6 | 13 to 17 | 70 to 82 | 454 to 513 |
| Bare sockets, best of 8x16 and 8x4x4 | 3.7 to 5.1 | 6.1 to 8.0 | 24 to 28 | 221 to 262 |

The floor writes zeros from one cached buffer and reads into another. We make, pack, relay, checksum and compare every
byte. In a profile at 16 KiB, 57% of our time was in the kernel, 14% in copies and 8% in checksums.

## Again, with the new constant

The same command at b6625b8 ([figures](../bench/results/shuffle.json), [plot](../bench/results/shuffle.svg)), at a load
of 223 to 367, which swung as it ran. Milliseconds: the median, and the worst, of three alternating launches. The counts
hardly depend on the load. `auto` now takes four rounds, two and one at these three sizes.

| | Peers | Messages: 64 B | 1 KiB | 16 KiB | Time: 64 B | 1 KiB | 16 KiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| auto | 10, 21, 127 | 1,280 | 2,688 | 16,256 | 95 (100) | 157 (187) | 583 (758) |
| 2 | 7 | 896 | 896 | 18,480 | 65 (94) | 136 (183) | 1423 (1532) |
| 4x4x3x3 | 10 | 1,280 | 1,280 | 14,976 | 59 (108) | 94 (214) | 776 (2082) |
| 6x5x5 | 13 | 1,664 | 1,664 | 13,384 | 100 (161) | 129 (259) | 773 (1706) |
| 12x11 | 21 | 2,688 | 2,688 | 9,957 | 98 (184) | 132 (215) | 500 (1256) |
| direct | 127 | 16,256 | 16,256 | 16,256 | 226 (587) | 286 (484) | 559 (664) |
| Bare sockets, best radix | | | | | 58 (107) | 92 (145) | 274 (382) |
| Open MPI, its better algorithm | 127 | | | | 152 (298) | 197 (210) | 286 (428) |
| **Speed of auto over Open MPI** | | | | | 2.99x (1.35x) | 1.12x (0.85x) | 0.38x (0.35x) |
| The goal, for the worst round | | | | | 3x: **missed** | 3x: **missed** | 1x: **missed** |

**All three goals are missed here, and there is no table from a quiet machine.** Our one try there
reached its time limit of 280 s in the second round, during Open MPI's turn. It left only each launch's sum over these
sizes and 128 KiB, which the last dominates: auto 0.27 and 0.23 s, direct 0.31 and 0.27, 12x11 0.33 and 0.32, radix 2
0.61 and 0.56, bare sockets 0.20 and 0.16, and Open MPI 0.22 (one launch). For large blocks Open MPI is probably ahead.

## On a quiet machine

128 nodes on 32 idle cores at 7b69508, in turn with Open MPI's better algorithm (linear; pairwise was
slower at every size). Milliseconds, each the median of five exchanges. There are two rounds, because
Open MPI ran out of local ports in the third. In that round and three more launches, ours took 3.1 to
4.7, 5.9 to 7.4 and 31 to 37.

| Bytes a pair | logstep | Its rounds | Open MPI | Speed over it | Goal |
| --- | --- | --- | --- | --- | --- |
| 64 | 4.4, 3.7 | 2x4x4x4 | 15.3, 12.8 | 3.5x, 3.5x | 3x |
| 1 KiB | 7.7, 7.4 | 12x11 | 16.0, 14.8 | 2.1x, 2.0x | 3x, **missed** |
| 16 KiB | 39.5, 33.1 | direct | 38.8, 43.1 | 0.98x, 1.30x | 1x, **missed** in one round |

### After the move to I/O traits

The first version (1202b75) against 10bf6fa, which reaches sockets through the simulator's traits, on a quiet 32-core machine:
`logstep bench shuffle --nodes 128 --bytes-per-pair 64,1024,16384,131072 --repeats 7`. The nodes share one address, so nothing is
encrypted. Milliseconds: the median, and the worst, of seven alternating launches. The goal was to lose at most 5%.

| Bytes a pair | 1202b75 | 10bf6fa | Ratio of the medians | Worst round |
| --- | --- | --- | --- | --- |
| 64 | 3.05 (3.45) | 3.34 (3.60) | 1.09, **missed** | 1.34 |
| 1 KiB | 5.31 (5.68) | 5.67 (6.55) | 1.07, **missed** | 1.20 |
| 16 KiB | 30.5 (30.7) | 31.2 (33.0) | 1.02 | 1.13 |
| 128 KiB | 200 (209) | 204 (209) | 1.02 | 1.05 |

A small exchange takes 0.3 to 0.4 ms longer. We have not found out which change costs that.

### Against 40ce9da

`bench/shuffle --baseline OLD` at bc4a6a6, in three alternating rounds with 40ce9da on a quiet 32-core machine. The raw results were not kept.

| Bytes a pair | 64 | 1 KiB | 16 KiB | 128 KiB |
| --- | --- | --- | --- | --- |
| Time with `auto`, over 40ce9da's | 1.06 | 0.98 | 0.99 | 0.97 |

The worst single round was 1.18. A direct exchange of small blocks is 7% slower than it was.

## Signed steps against Bruck's own

Bruck steps forwards, so a node hears from other nodes than it sends to. A grid uses each link both ways, but needs a
node count that factorises. Signed digits (-5 to 5 for radix 11) give both: links that serve both ways, for any count.
Forward steps are the feature `forward-steps` at 6a54f82. 128 nodes, 12x11, three alternating launches, in ms:

| | Connect | 64 B | 1 KiB | 16 KiB |
| --- | --- | --- | --- | --- |
| Signed | 7 to 10 | 5.8 to 6.8 | 7.6 to 8.6 | 45 to 48 |
| Forward | 11 to 15 | 5.5 to 6.7 | 7.8 to 9.8 | 50 |

We expected more from credits and acknowledgements riding on data. Signed steps stay because they halve the sockets:
8x32x32 touches about 70 nodes and not 130, counting those that it only hears from.

## A cheaper transport inside a host

Tried on the floor first, to see the most that it could give: the feature `unix` at 6a54f82. Unix sockets took 7.0 to
7.5 ms against TCP's 6.8 to 7.6 at 64 B a pair, and 29 to 31 ms against 23 to 25 at 16 KiB. So we keep TCP throughout.

**Not built:** rings in shared memory, and a direct path for single large blocks. Up to 131 nodes, `auto` goes direct
for a whole exchange of large blocks. Beyond that, a direct path would break the limit on peers.

## Blocks larger than a window

Free interleaving of fragments would leave a receiver with an unfinished block from every origin: 500 MB at 8,000
nodes. So a split block holds each link until its end has passed, as in a wormhole switch. We feared that this would
crawl with small windows. On the 16 pinned hosts at 128 KiB a pair (two launches), nodes of 400, 32 and 16 MiB took 455
to 518, 468 to 721 and 687 to 813 ms, with 82, 190 and 357 thousand messages.

## What the profile found

- XXH3 took 17% of the time, since a portable build gets only SSE2. CRC-32 picks its instructions when it runs, and
  does 96 GB/s against 24 on 16 KiB. Frames and the audit now use it (11b2eef).
- glibc gave freed frames back to the kernel, and faulted them in again. Stopping that cut the CPU time of 15 exchanges
  from 21.5 to 23.9 s down to 19.0 to 20.7 s (8684717).

## Many nodes on one machine

With `--memory 32MiB`, 1,024 nodes connected in 0.2 s and exchanged 16 B, 256 B and 2 KiB a pair in 0.11, 0.18 and
1.2 s. 2,048 nodes, on 207,000 sockets, took 1.6 s, and then 1.5, 1.5 and 9.7 s.

**One of three launches of 2,048 nodes failed**, at a load of about 1,000, with a link reset from a node whose own fate
went unreported. [Many nodes on one machine](many-on-one-machine.md) has the likely cause, and its cure.

## A link that nobody watched

The independent check hung a job with a one-way cut of 1.5 s. A node had finished its exchange with its last frames
still unacknowledged. The kernel gave up on them and told only that node, which no longer looked at the socket, and
the receiver waited for ever. A mesh now asks all its sockets for errors, four times in `--suspect-after`, between
exchanges too (854c8a9). The check's recipe had hung 4 jobs of 10, and then hung none of 45. We did not try keepalives: under
`TCP_USER_TIMEOUT`, a cut as short as their interval can break an idle link.
