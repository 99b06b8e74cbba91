# The real campaign's counts

Code: `bench/rehearsal`, `crates/sim/examples/large_leader`, and `crates/cli/tests/processes/rehearsal.rs`.

## The problem
The campaign has ten million lanes, 1,000 genomes and 8,000 hosts. Each of our tests had only one of those numbers at real
size, and 40ce9da would not have finished: its last wave [passed the limit on a message](output-at-size.md) and repeated
for ever. Before that, its lanes became 130 million slices, every tick walked every lane, and tasks fell from 60 a second to 4.

## What we changed
| What grew | Now | What else we considered |
| --- | --- | --- |
| Slices, with lanes | A lane of up to 200 MiB is one task, by its own size alone | Choosing by the sheet or the cluster would make the answer depend on them |
| The leader's list of sequences | A summary of at most 64 ranges a source. What it gets wrong only makes a task wait for its cursor | An exact list made snapshots of 87 MB |
| Cursors' files, with sequences | About two for each host | |
| Listings' files, with batches | At most four for each node and epoch | |
| Work on sets of tasks, with all their gaps | Sets are compared only where they interleave, and the rest is copied | A tree would avoid the copy too. Not built |
| The sample of keys, with threads | Past 4,096 threads the leader cuts a range for each node, and the node cuts it among its threads | 32 samples for each of 256,000 threads are 8 million |
| Failures' text, with threads | 16 KiB for one, and 2 MiB for a whole report | A wrong command's 2 KiB of stderr on every thread would have been 512 MB |
| A reducer's memory, with samples | See the last section | |

## What grows with what
H is hosts (8,000), T threads (256,000), S samples, L lanes, P phases, and W waves of the last stage. Contigs count only in the
index, in each file's header and in the VCF's index. A figure marked * is by estimate, and the others are measured.

| Message | Grows with | In the real campaign |
| --- | --- | --- |
| Claims, and the assignment | The tasks that ended or are dealt in one tick | See the largest message, below |
| Evidence for the judge | H | |
| Orders to list, and their results | 256 batches at most | |
| Committed listings, to a new epoch's nodes | S | |
| The survey's sketch, and the sample | Fixed: 64 KiB, and about 262,000 keys | |
| The survey's manifests | P | |
| Splitters, and the loads of a shuffle | H | |
| Answers to a save or a reduce; fragments of CRAM files, and their places | H + the samples of a wave | |
| Orders to assemble, and their answers | H W + S | [5 MB](output-at-size.md) at 10,000 samples, with real notes' sizes modelled |
| Failures | T, if every thread fails at once | Under 16 MiB. **Not bounded:** a host repeats up to 4,096 to each new leader |
| A view, among hosts | H | 0.2 MB* |
| Notes, extents and checksums of parts | In no message: they lie in packs | |

| Record or table | Grows with | In the real campaign |
| --- | --- | --- |
| An epoch's record | H | 0.2 MB* |
| A phase's record | The gaps among its tasks, so T at most | Under 0.5 MB, with a snapshot |
| A snapshot, and the ledger | S + P + T | The same |
| The seal | S | 0.1 MB, and 1 MB at 10,000 samples |
| The log | Records, which are never deleted | About 2 MB for 31 records |
| The scheduler's and the tree's sets of tasks | T + S | Within the leader's memory, below |
| The plan | S. The planning host also holds a sheet that has a row for each lane | |
| A node's table of listings | S, and eight pages | |
| The merged note | S + the genome | [15 MB*](output-at-size.md) at 10,000 samples |

| Folder | Files | Bytes |
| --- | --- | --- |
| `log`, `manifests` | P + epochs | H for each manifest |
| `runs` | H for each live phase, and spills | The pairs |
| `listings` | 4 H for each epoch that lists, and no more than S | L |
| `scratch/cursors` | 2 H | Slices |
| `logs`, `hosts` | H | |
| `out` | The output's own, five a sample. With `part-*`, up to 10,000 a wave | The output |

| Serial step | Grows with | In the real campaign |
| --- | --- | --- |
| The preview of the input | Fixed: 32,768 files | About a second |
| A new leader reads the log | 32 records, and a snapshot | Under 0.1 s in the model |
| The slowest tick, which adds up the sample and cuts it | Fixed | See below |
| The leader merges the notes | H W S | 0.3 GB a wave, and 2.9 GB at 10,000 samples |
| `Job::finish`, the last check, and reading back | S, S squared, and bytes | [Seconds, but for the CRAM files](output-at-size.md) |
| `--dry-run`, or the rerun of a finished job | L | 33 s for [eight million files](listing.md) in tmpfs |

We left two of these as they are. The leader *reads* notes in proportion to hosts times samples, but holds only a batch, and does it
once, off its event loop. And the files of a `part-*` output are the output itself, which the campaign does not use.

## Errors that are bound to recur
A message that is too large ends the epoch. Its node tells the next leader, which saves what is mapped and halts with that
cause. An error of `merge_notes` or `finish` halts the launch at once. One test covers these, and an error message of 257 MiB. Stalls,
timeouts and cuts never count. Nor does a panic of the engine itself, which could be one host's bad memory: a panic that
struck every leader would go on until the hosts gave up their nodes.

## Measured
These are single runs on a crowded machine. Ticks are in processor time, which crowding inflates.

`bench/rehearsal --only runs` has 8 nodes of 2 threads, 3.1 Gb in 3,000 contigs, `--cram --gvcf`, and the leader killed once. Every
read was counted once, and at a hundredth the files equalled the serial run's. Memory is the most that any node held, pairs included.

| Patients x lanes | Largest message | Slowest tick | Memory | Log | State files | Phases | Storage requests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 x 100 | 0.04 MiB | 1.9 ms | 29 MiB | 177 KB | 41 | 2 | 32,349 |
| 1,000 x 1,000 | 0.04 MiB | 1.4 ms | 82 MiB | 184 KB | 40 | 2 | 87,313 |
| 1,000 x 10,000 | 0.04 MiB | 9.5 ms | 168 MiB | 196 KB | 94 | 16 | 728,207 |
| 10,000 x 100 | 0.43 MiB | 11.3 ms | **478 MiB**, see below | 1,967 KB | 55 | 2 | 337,734 |

The first three rows were measured before reducers [appended to CRAM files](cram.md). The first two were repeated afterwards, with 33 and 83 MiB,
and 1.3 and 3.4 ms. The third has not been repeated, and nor has the fourth since its cause was mended.

`large_leader` has the production coordinator, tree, encodings and log for 8,000 hosts of 32 threads. Its nodes are a model, and write no notes.

| Input | Largest message | Slowest tick, two runs | Memory | Largest record |
| --- | --- | --- | --- | --- |
| 10,000 samples of 1,000 lanes | 0.97 MiB | **56** and 36 ms | 48 MiB | 0.49 MB |
| 1,000 pairs of 500 GB files | 0.54 MiB | 37 and 42 ms | 36 MiB | 0.23 MB |

Those runs had no fragments of CRAM files. With them, one tick took **2.65 s**, and with pairs the leader held 116 MiB and the largest message was 1.5 MiB.
The leader joins a checksum for each fragment, and the crate did that by squaring matrices. `store::sum` now uses a table. With 60 pairs on 8,000 hosts the slowest tick
then took **109** and **89** ms, on a machine with ten runnable threads for each core. So the limit of 50 ms is not shown, and the full runs have not been repeated.

With lanes of real size, tasks finished 0.96 times as fast in a sheet of 1,000 patients as in one of two. That is one round of
`bench/rehearsal --only rate`, on six cores.

## A reducer that grew with each sample
Our first rehearsal with 10,000 patients missed the limit: a node of 192 MiB held 478. We suspected the leader's notes, but every
reducer grew, by about 300 KB for each sample that it wrote, and only with both `--cram` and `--gvcf`. `mallinfo2` showed 20 MiB in use in
a heap of 417, so it was fragmentation and no leak.
The gzip encoder of the CRAM index asks for an aligned block, and we take it that glibc 2.36 did not
reuse those. With libdeflate in its place, the same 1,200 samples take a heap of 61 MiB. The index is now held whole while it is compressed:
by estimate 15 MB for the largest sample.
