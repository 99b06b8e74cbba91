# Memory along each axis

Code: `bench/axes`.

**The problem.** The pool bounds pairs. Whatever else a node keeps for each task, lane or sample is bounded by nothing, and tests of the usual size do not show it.

## Measured

This is the most private memory of any node, sampled from `/proc`. Each job ran once, in a development build on a busy machine, on two nodes of two threads. Every read or line was counted once.
With `--memory 64MiB` the limit is 112 MiB, and a few KB more for each sample.

| Axis | Size | At first | Now | What grew |
| --- | --- | --- | --- | --- |
| Lanes | One sample of 100,000 pairs of files | **181** | 109 | Copies of its receipts. [Under 1 KB a file is left](bugs/memory/memory-sample-of-very-many-files.md) |
| Tasks | Ten million, in `stream` | 100 and **120** | 77 | Freed memory between tiny runs, and whole plans that the leader read for their heads |
| Samples | 10,000, of 20 lanes each | 156 | 122 | The names in `provenance.json`, which are now 131,072 at most, and the lists of output files |
| Depth | A million, on a target of 1 kb, in lanes of 500 pairs | Not run | 73 | |
| Contigs | 30,000 | 34 | 36 | |

"At first" already has [receipts that spill](bugs/memory/memory-receipts-of-many-tasks.md). Without those, 400,000 tasks took 300 MiB, and now take 15.

## Ten million lanes

1,000 patients of 10,000 lanes ran with `--cram --gvcf`, on three nodes of 192 MiB and a reference of 30 Mb. We killed the job as it began [its last check](bugs/launch/last-check-of-inputs-restarts.md), so that the next launch had to look at all
20 million files. Throughout that check we killed the leader every 5 s.

| | Largest node | Host |
| --- | --- | --- |
| The first launch | 140 MiB | 113 MiB as it planned, then 31 |
| The second: planning and listing | 35 MiB | 171 MiB, then 63 |
| Its check, which ended after 25 kills | 63 MiB, where [0.2.0's leader took 630](scale-on-one-machine.md#ten-million-lanes) | 63 MiB |
| The output | 106 MiB | 34 MiB |

Planning went through all receipts in about 20 s, on one host. It has since got [a bookmark](bugs/launch/planning-reviews-receipts-from-zero.md).

## Wrong guesses

- We took the growth with tasks for a leak in the sets of tasks. A heap profile showed under 1 MB of those. Batches of tiny tasks leave the allocator with free memory, and it was trimmed only by the bytes of their pairs.
- A hard refusal at a zstd frame's header seemed safe. But `zstd --long` in a pipe declares 128 MiB for any text, and only what the text fills is memory.
