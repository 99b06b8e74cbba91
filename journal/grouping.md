# Grouping, and tiny tasks

What the engine costs when the job does nothing. Times are from a quiet 32-core virtual machine,
three alternating runs each.

## Grouping 4 GB

`bench/grouping`, at 12fcd8c: 100-byte lines with Zipf keys, 32 nodes, whole process. Our output is
synced, and compared with a stable sort's. The rivals need only put each key's lines together.

| | Seconds | logstep is faster by | Worst round | Goal |
| --- | --- | --- | --- | --- |
| logstep | 2.47, 2.42, 2.45 | | | |
| MR-MPI, best of four page sizes | 7.50, 7.75, 7.81 | 3.2x | 3.0x | 2x |
| Spark | 22.3, 22.3, 24.3 | 9.2x | 9.0x | 4x |
| Spark, less its start-up | 14.3, 14.6, 15.8 | 6.0x | 5.8x | |
| Copy and sync, the floor | 0.93, 1.01, 1.17 | | | |

### After the move to I/O traits

The same job, without rivals, on the first version (1202b75) and on 10bf6fa, which reaches files, sockets and the clock
through the simulator's traits. Five alternating rounds, with every output checked. The goal was to lose at most 5%.

| | Seconds | CPU seconds |
| --- | --- | --- |
| 1202b75 | 4.06, 2.43, 2.55, 2.49, 2.55 | 92.5, 40.8, 41.0, 40.9, 42.2 |
| 10bf6fa | 2.61, 2.52, 2.62, 2.51, 2.58 | 45.4, 41.9, 42.6, 42.0, 42.6 |

The median is 1% slower, and the worst round 4%. The very first run probably paid for fresh memory, as described below.

### Against 40ce9da

`bench/grouping --baseline OLD` at bc4a6a6, in three alternating rounds with 40ce9da on a quiet 32-core machine. The raw results were not kept.
The job takes 1.01 times as long as it did. The very first job of the benchmark took 1.46 times as long, and the later ones 1.00 to 1.06.

### Against the rivals again

`bench/grouping` at 49ce48e, on the rebuilt control plane, with every output checked. [The raw results](../bench/results/grouping.json) are now those of 0.2.0.

| | Seconds | logstep is faster by | Worst round | Goal |
| --- | --- | --- | --- | --- |
| logstep | 2.44, 2.39, 2.46 | | | |
| MR-MPI, best of four page sizes | 6.96, 7.44, 7.04 | 2.86x | 2.85x | 2x |
| Spark 4.3.0 | 25.2, 25.6, 22.1 | 10.3x | 9.0x | 4x |
| Spark, less its start-up | 16.1, 16.2, 14.4 | 6.6x | 5.8x | |
| Copy and sync, the floor | 1.01, 1.06, 1.04 | | | |

Both goals are still met. Our time is what it was at 12fcd8c, so the ratios moved because the rivals' times did: MR-MPI was quicker,
and Spark slower. MR-MPI did best with pages of 16 MB, the smallest tried, and failed with pages of 256 MB.

## The bottleneck

A profile of the first version, on a crowded machine, had 36% of its samples in the kernel, making
fresh pages ready. Another 15% were where the merge and the sort first touch a record.

- **Slabs.** Each 64 KiB block was an allocation, faulted in 4 KiB at a time. Now a run, or an inbox,
  is one mapping in huge pages. The inbox pays one more copy for that.
- **Prefetching** in the sort's copy, and in each cursor of a merge.
- **Early writeback** of the output, while the next megabyte is merged.

They were measured together, against 196fb43:

| | Seconds | User CPU | System CPU |
| --- | --- | --- | --- |
| Before | 2.79, 2.72, 2.71 | 30.1, 29.7, 29.8 | 20.4, 20.3, 19.4 |
| After | 3.00, 2.34, 2.29 | 28.9, 28.1, 27.9 | 24.7, 11.2, 11.0 |

The first run after the change was the slowest of all. The likely cause is that a virtual machine
pays its host for each page that it has never used, and huge pages come from fresh memory.

Wrong guesses: the crowded machine, where the first version took 23 s, promised far more than this
15%. And the reduce step took 1.05 to 1.08 s before and after, so early writeback shows no gain on
this disk. That step is as long as the floor. The map takes 0.4 s and the shuffle 0.7 s, and neither
overlaps with it: nothing can be written until the last task is sorted.

## Ten million tiny tasks

`bench/tiny-tasks`, at 045c06a, on 256 nodes. All CPU time of all processes counts, start-up too.

| | µs a task (goal: 20) | Seconds | Files | Phases |
| --- | --- | --- | --- | --- |
| Undisturbed | 1.01, 0.89, 0.99 | 0.65, 0.58, 0.63 | 267 | 1 |
| Killed and resumed | 1.11, 1.17, 1.09 | 3.94, 4.08, 4.07 | 272 | 2 |

Every task counted exactly once. Nothing needed tuning: tasks are dealt, run and claimed in ranges.

The benchmark was at first too kind. In two runs of three, every task was saved before the kill
came. The doomed launch now gets two cores, and dies with about 200,000 tasks saved.
