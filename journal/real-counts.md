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
| Failures, with hosts times their history | 6 MiB for a whole report, without the text | See [below](#when-everything-fails) |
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
| Failures | Fixed | At most 8 MiB |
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
| The merged note | S + the genome | 18 MB at 10,000 samples |

| Folder | Files | Bytes |
| --- | --- | --- |
| `log`, `manifests` | P + epochs | H for each manifest |
| `runs` | H for each live phase, and spills | The pairs |
| `listings` | 4 H for each epoch that lists, and no more than S | L |
| `scratch/cursors` | 2 H to 4 H, and 2,048 at most | Slices |
| `logs`, `hosts` | H | |
| `out` | The output's own, five a sample. With `part-*`, up to 10,000 a wave | The output |

| Serial step | Grows with | In the real campaign |
| --- | --- | --- |
| The preview of the input | Fixed: 32,768 files | About a second |
| A new leader reads the log | 32 records, and a snapshot | Under 0.1 s in the model |
| The slowest tick, which adds up the sample and cuts it | Fixed | See below |
| The leader merges the notes | H W S | 0.3 GB a wave, and 3.2 GB at 10,000 samples |
| `Job::finish`, the last check, and reading back | S, S squared, and bytes | [Seconds, but for the CRAM files](output-at-size.md) |
| `--dry-run`, or the rerun of a finished job | L | 33 s for [eight million files](listing.md) in tmpfs |

We left two of these as they are. The leader *reads* notes in proportion to hosts times samples, but holds only a batch, and does it
once, off its event loop. And the files of a `part-*` output are the output itself, which the campaign does not use.

## Errors that are bound to recur
A message that is too large ends the epoch. Its node tells the next leader, which saves what is mapped and halts with that
cause. An error of `merge_notes` or `finish` halts the launch at once. One test covers these, and an error message of 257 MiB. Stalls,
timeouts and cuts never count. Nor does a panic of the engine itself, which could be one host's bad memory: a panic that
struck every leader would go on until the hosts gave up their nodes.

## When everything fails
A host repeats up to 4,096 failures to each new leader, so 8,000 hosts could send 32 million.

| Option | Outcome |
| --- | --- |
| Each host repeats only its share | Not built. The share would be a few dozen, and one crash of a node is 32 failures, so a single bad task would lose attempts |
| The tree holds the excess back for later ticks | Not built. The leader would still get them all, and new failures would queue behind old ones |
| The tree leaves some out once a sum passes 6 MiB | Chosen. Nothing changes below about 90,000 failures |

A third of the room goes to the newest failures, trials first. A third is shared evenly among the hosts, for the judge. The last third goes to
tasks chosen by a hash, which every node and epoch agree on, so that those have all their attempts counted and can be given up.
A test sends 1.3 million crashes up the tree of 8,000 hosts. No report reaches 9 MiB, and the leader hears at least three failures of each host
and all five attempts of over 4,000 tasks. If some 30,000 trials fail in one tick, some may go unheard, and their hosts then get no tasks until the next epoch.

Two loops in the leader were quadratic in such a storm. Each retry weighed every host, and now weighs 64. Each failed reducer counted its epoch's
failures anew. We found both by reading, and have not timed the leader in a storm.

## Measured
The machine was shared, with 5 to 15 runnable threads for each core. Ticks are in processor time, which crowding inflates.
The raw results are `bench/results/rehearsal-*.json` at 5d5d6d5f. [0.2.0 has a page of its own](scale-on-one-machine.md).

`bench/rehearsal --only runs` has 8 nodes of 2 threads, 3.1 Gb in 3,000 contigs, `--cram --gvcf`, and the leader killed once. Every
read was counted once, and at a hundredth the files equalled the serial run's. Memory is the most that any node held, pairs included.
These are single runs of 6922c98.

| Patients x lanes | Largest message | Slowest tick | Memory | Log | State files | Phases | Storage requests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 x 100 | 0.04 MiB | 3.7 ms | 33 MiB | 198 KB | 43 | 2 | 37,576 |
| 1,000 x 1,000 | 0.04 MiB | 4.8 ms | 90 MiB | 207 KB | 58 | 6 | 114,635 |
| 1,000 x 10,000 | 0.04 MiB | 6.9 ms | 167 MiB | 334 KB | 244 | 34 | 826,676 |
| 10,000 x 100 | 0.44 MiB | 10.1 ms | 124 MiB | 1,967 KB | 54 | 2 | 375,516 |

Files follow the phases. An earlier run of the third row took 248 s and not 588, and had 16 phases and 94 files.

With lanes of real size, tasks finished 1.05, 0.95 and 1.05 times as fast in a sheet of 1,000 patients as in one of two. That is
`bench/rehearsal --only rate`, on six cores.

`large_leader` has the production coordinator, tree, encodings, log and allocator for 8,000 hosts of 32 threads. Its nodes are a model.

| Input | Largest message | Slowest tick, three runs | Mean tick | Memory | Largest record |
| --- | --- | --- | --- | --- | --- |
| 10,000 samples of 1,000 lanes | 0.93 MiB | 34, **64** and 41 ms | 6 ms | 52 MiB | 0.49 MB |
| 1,000 pairs of 500 GB files | 1.52 MiB | 25, 27 and 32 ms | 4 ms | 110 MiB | 0.23 MB |

So one run in six missed the limit of 50 ms. We did not have a profile of that run. In the next, the slowest ticks were those that add up the sample
and cut it, and they took from 23 ms up. We suspect the crowding, but no quiet machine has confirmed that.

Three ticks were slower at first.

| Tick | Took | Cause | Now |
| --- | --- | --- | --- |
| Laying out the CRAM files | 2.65 s | The crate joined checksums by squaring matrices | `store::sum` uses a table |
| Adding up the sample, with 60 pairs | 89 to 111 ms | We blamed `Layout::of`, but 78 ms were in `memcmp`. The merge went on comparing sketches that had ended | It drops them |
| After a save of pairs | 44 and 65 ms were those runs' slowest | 35 ms went on a binary search for each stretch of saved tasks | `RangeSet::first_within` skips whole stretches |

The model's nodes write no notes, since no note enters a message or a tick. The leader reads them from storage, and
`cargo test -p logstep-genomics --lib real_campaign -- --ignored --nocapture` measures that apart. It has the job's own notes and `merge_notes`,
and the leader's code, for 8,000 nodes and 10,000 samples. The counts in the notes are made up to be as large as real ones, they have no unreliable regions,
and `finish` is not called. 3.2 GB of notes became 18 MB, and the whole test held 149 MiB. Added to the model's 52, that is within 256.

## A reducer that grew with each sample
Our first rehearsal with 10,000 patients missed the limit: a node of 192 MiB held 478. We suspected the leader's notes, but every
reducer grew, by about 300 KB for each sample that it wrote, and only with both `--cram` and `--gvcf`. `mallinfo2` showed 20 MiB in use in
a heap of 417, so it was fragmentation and no leak.
The gzip encoder of the CRAM index asks for an aligned block, and we take it that glibc 2.36 did not
reuse those. With libdeflate in its place, the same 1,200 samples take a heap of 61 MiB. The index is now held whole while it is compressed:
by estimate 15 MB for the largest sample. The rehearsal's nodes now hold 124 MiB.
