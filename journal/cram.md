# A CRAM for each sample, written by many nodes

Code: `crates/jobs/cram`, `crates/jobs/genomics/src/cram`, and `Context::append_output` in `crates/api`.
In the engine: `crates/protocol/src/appended.rs` and `crates/node/src/fragments.rs`.

## The problem
A sample's reads are sorted by thousands of reducers, and must end up as one indexed file whose bytes
do not depend on the cluster. A node may have only 32 MiB.

## Who writes the file
| Option | Outcome |
| --- | --- |
| Any reducer appends to a named file, and the engine joins the pieces | Our first plan, not built. The leader would hold a record of every piece: 8 million for the real campaign. |
| Containers are ordinary values, under one key a sample | Up to 40ce9da. The engine needed one new call. But a container was written as a large pair, read back, written into the file by one thread, and read by the last check: four crossings of storage. |
| **The reducers of a wave write the file together** | Chosen (e3361ef). Two crossings: one write, and the last check. |

We first rejected the third option, for two reasons that both had answers.

- *Offsets are known only when every reducer has compressed its share.* So a node keeps its *fragment* in memory, and reports its size and
  checksum. The leader lays the fragments end to end, and one more step of the wave writes them. Two hosts must not write near each other, so the file is
  cut into stripes of 64 MiB, and bytes that fall in a neighbour's stripe go to that neighbour through the router.
- *A node that wakes from a pause could write over its successor's bytes.* The file's name has the epoch and the phase, like any other.

A node's keys are consecutive, so a wave has at most nodes + samples fragments, and its manifest one entry a file. Only each region's lines of the
index go on to the last stage. A damaged file costs its own sample's tasks, and the last stage. One seed in three of the simulator's
jobs of several stages appends, and the file shows which attempts made it.

A sample whose pairs need several waves gets a *section* from each, and those are joined at the end. That is four crossings again, and `--dry-run` says so.
Fragments that do not fit the node's unused memory are spilled.

A gVCF is a few percent of the input, and is still written by one reducer of the last stage. But it is cut into segments, at places that depend on the
evidence alone, and the node's idle threads compress them. We have not timed that on a quiet machine.

## Whole reads in the shuffle
This code, and the use of htslib below, were 0.1.0's. [cram-columns.md](cram-columns.md) has what replaced them.

In 40ce9da a read crossed the shuffle twice: packed for the caller, and as text for the file. The pairs were 7.3 times the gzip input.
Since 5cc13d9 a read is coded bit by bit against the reference, and the reducer makes the caller's value from it. The pairs are 0.72 of the input with
binned qualities, and 0.81 and 0.90 on [real reads](dry-run.md) with forty values.

We had meant to compress each task's batch of reads instead. That was not built: a task has only a few reads in any one region, so there is little to learn from.

## A hot region
In the benchmark a hundredth of the genome has 50 times the depth, so a quarter of a patient's pairs have one key. The leader cut a range for
each thread, and the hot key's node was also given a full share for each of its other threads, and spilled. Now a wave with such a key is cut into a
range for each node (aae0a46). One patient of 394 MB on four nodes of 400 MiB and eight threads, three runs each, alternately:

| Ranges for | Spilled | Traffic over input + output, with an index of 50 MB |
| --- | --- | --- |
| Each thread | 106 to 107 MB | 1.91x to 1.92x |
| Each node | 0 | 1.46x |

A key heavier than a node's share of a wave is still [parked](skew.md), which costs one write and one read of that key alone.

The hot key is still reduced by one thread, so its waves are slow. If one lasts longer than `--save-every`, the pairs that wait behind it are saved. The next wave then
read only saved pairs, so it promised full nodes no memory, and they mapped on and spilled. We saw the whole cohort mapped while the eleventh patient of 24 was being
reduced. Now full nodes wait for such a wave too. That follows from the code, and its effect was not measured apart.

## The reference
htslib's encoder reads a whole chromosome into each process: 250 MB, where a node may have 32 MiB.

| Option | Why not |
| --- | --- |
| No reference, or one made up from the reads | The file grows, and is not what people expect of a CRAM. |
| Show htslib a short contig, and patch the positions afterwards | Mates' positions are inside compressed blocks. |
| **Lend htslib a mapping of the contig in which only the bin is filled** | Chosen. It has no call for that, so 20 lines of C set its table of references. They are compiled against its own headers, so a change of layout cannot go unnoticed. |

The aligner's genome has only `ACGTN`, and GRCh38 has about a hundred other letters. A slice's checksum
over an `N` in their place would make samtools refuse the file. So `logstep index` also notes those
letters, with the MD5 of each contig.

## Duplicates
The caller drops duplicates read by read. A file must flag both mates alike, though they may lie in
different bins. So each read sends ahead a small *candidate*, with both ends of its molecule and its
pair's score. The two bins then see the same rivals, and agree without talking. On the test's sample the
count equals that of `samtools markdup`.

## Measured
`bench/gzip-cohort --cram --at-once --seed 555936` at 1bfb2d8: 24 patients of one gzip pair each, 9.5 GB in all, with a hot region of 50 times the depth.
Eight hosts have 8 threads and 768 MiB each, and the server takes 300 s to send the input. Traffic is counted on the server's link. The four jobs ran side by side,
each on a rig of its own, and shared a 32-core machine that ran nothing else ([raw results](../bench/results/gzip-cohort-cram.json)).
Every CRAM and VCF equalled the serial run's.

| | Traffic over input + output (goal: 1.5) | Pairs over input (goal: 1) | GB written | of which spilled | Seconds |
| --- | --- | --- | --- | --- | --- |
| Three runs | 1.41, 1.21, **1.68: missed** | 0.72 | 4.3, 2.1, 7.2 | 0, 0, 0.6 | 451, 424, 499 |
| The leader's host killed half-way | 1.24 | 0.72 | 2.1 | 0 | 441 |

**The goal is missed in one run of three.** The output and the evidence are 2.1 GB. The rest of what was written is pairs, and little of that was spilled, so
saves wrote it. Probably the waves were slow, with 256 threads on 32 cores, and pairs waited longer than `--save-every`. We did not run a job of this size alone to confirm that.

### The time that `--cram` adds
Where storage is the limit, the three runs above took 1.23 to 1.45 times the 345 s of [a cohort of the same size without `--cram`](parallel-inflating.md#measured) or a hot region.

Where the cores are the limit, it triples the time. Six of those patients, on 32 quiet cores, took 16.4, 15.5 and 15.1 s with it, and 5.3, 5.2 and 5.1 s without, in
alternating runs at 23031c9. That is 402 to 422 CPU seconds against 127 to 129 ([raw results](../bench/results/cram-time.txt)).
The profile is flat: deflate has 17%, decoding and coding whole reads 14%, and rANS 9%.

### Earlier runs, and 40ce9da
In these, all hosts shared five cores ([the large runs](../bench/results/gzip-cohort-cram-five-cores.json), [the small ones](../bench/results/gzip-cohort-cram-small.json)).
Every answer equalled the serial run's.

| Input | Hosts | Program | Traffic (the goal is 1.5x) | Pairs over input |
| --- | --- | --- | --- | --- |
| 5.4 GB | 4 of 2 threads and 896 MiB | Now | **1.212x, 1.497x** | 0.71 |
| | | The same, a host killed | 1.807x | |
| | 8 of 4 threads and 448 MiB | Now, starved | 1.89x | 0.72 |
| 0.68 GB | 8 of 4 threads and 64 MiB | 40ce9da | 20.2x, 19.9x, 20.3x | 7.28 |
| | | Now; the second run was starved | 1.67x, 2.34x, 1.67x | 0.76 |
| | | The same, a host killed | 1.69x, 2.76x, 1.67x | |

40ce9da stores seven times its input, so we could compare only at the small size. There a task is 512 KiB, and the engine reads 1.2 times
what it should, which we put down to the tasks' overlap.

The first large run had the cores to itself. The second ran beside another such job, and its saves wrote nearly half of the pairs.
The runs marked *starved* shared the five cores with 60 threads or more. In the large one waves took about a minute, and saves wrote most of the pairs. That is
what `--save-every` promises, and it would happen on a real cluster whose waves are that slow.
