# The whole job, beside 0.1.0

Each stage has its own page, with what each change gains alone. This one has the sums, on 32 cores that ran nothing else. They have AVX2 and no AVX-512.

    bench/genome prepare --megabases 600 --depth 30 --seed 93307 --no-serial --work data
    bench/genome prepare --megabases 3100 --depth 8 --seed 90417 --no-serial --work whole
    logstep simulate --output small --patients 1000 --genome-size 100k --depth 30 --seed 93307
    bench/timeline logstep call --reference DIR/ref.fa --samples DIR/samples.csv --output out [--cram --gvcf]

Wall seconds, and CPU seconds, in three alternating rounds. Both builds used 74314151's index.

| | Commit | First | Second | Third |
| --- | --- | --- | --- | --- |
| 600 Mb, both options | 74314151 | 56.45, 1,536 | 50.45, 1,400 | 50.19, 1,381 |
| | 68276d99 | 15.03, 429 | 14.38, 406 | 13.45, 380 |
| 600 Mb, neither | 74314151 | 23.32, 640 | 21.03, 593 | 20.33, 562 |
| | 68276d99 | 11.12, 306 | 10.25, 282 | 9.92, 275 |
| 1,000 patients, both | 74314151 | 9.08, 215 | 8.82, 206 | 8.23, 188 |
| | 68276d99 | 3.15, 69.5 | 2.90, 62.6 | 2.84, 62.2 |
| 3.1 Gb at 8x, both | 74314151 | 99.46, 2,571 | 98.78, 2,581 | 102.47, 2,610 |
| | 3a20d35c | 26.42, 761 | 32.34, 880 | 29.46, 834 |
| 3.1 Gb at 8x, neither | 74314151 | 32.88, 874 | 41.08, 1,070 | 34.55, 932 |
| | 3a20d35c | 17.59, 482 | 22.51, 572 | 20.96, 545 |

In the second and third rounds at 3.1 Gb, the machine's host was busy: its cores waited 39 to 89 s in all, against 1 s in every other run.

Each build's VCF was the same in every round. Of the 747,105 SNPs in 600 Mb, 0.1.0 passed 730,647 and we pass 731,184, each with 81 others. At 3.1 Gb those are 3,479,952 and 3,482,309, with 4,453 and 4,458 others.
For 600 Mb the input is 8.62 GB, the index 1.70 and the output 2.08. By its report the job read 12.52 GB and wrote 2.31. Its peak of memory fell from 20.7 GiB to 13.2.

## The way there

Each row has its own seed and machine, and gives the worst round's wall time under 74314151's.

| Times as fast | Both options | Neither | 1,000 patients |
| --- | --- | --- | --- |
| 76127338: [CRAM columns](cram-columns.md), [fewer saves](memory-and-saves.md), [a tuned aligner](aligner-speed.md) | 2.47 | 1.36 | 2.16 |
| 34c7dc1e: [less aligning](aligner-work.md), our own inflater, [rANS on lanes](cram-lanes.md), [the caller](callers-cost.md), [idle cores](idle-cores.md) | 3.67 | 1.91 | 2.75 |
| 68276d99: slices reuse their buffers | 3.51 | 2.05 | 2.88 |

## What is left

A pair takes 4.7 µs by default and 6.8 with both options. The map is four fifths of the first.

- **Idle cores** are 11% to 12% with both options, 14% without, and 31% to 33% with small patients. The shares have hardly fallen, since the job shrank as fast as its gaps.
  Of the default's 1,440 ms, the map loses 620, the second stage 240, planning and loading 210, the output 100 and the exit 80.
- **The second stage** is one call for a sample. For each 100 Mb it fetches for 33 ms and hands on for 29, each on one thread at a time, and decodes for 300 on all.
- **At 8x** the default gains less than at 30x. More of its time goes by the genome's length there, and a larger index misses more pages. We have not told those two apart.
  A whole genome at 30x has not been timed.
- **Where storage is the limit,** 091957ff took 1.09 times the floor for 150 small patients, and 1.31 for eight gzip pairs. That is one run each, on six hosts of the rig at 400 Mbit/s, with both options.
  [Later runs](busy-server.md) of the gzip pairs took 1.01.

## Rivals

CPU seconds for 100 Mb at 30x of simulated reads, with AVX2, on four cores of a crowded machine. Each ran once, and not under the same load. Accuracy was not compared.

| | CPU s |
| --- | --- |
| logstep `--cram --gvcf` at ea58e5de, with its index made beforehand | 37 |
| strobealign 0.19.1, which indexes as it starts | 501 |
| then samtools 1.16 `fixmate`, `sort` and `markdup` to CRAM | 160 |
| then `bcftools mpileup` and `call`, without a gVCF | 467 |
| That pipeline in all | 1,128 |

## Wrong guesses

- The stages were first tuned on a crowded machine with AVX-512. There the aligner's first step seemed to halve its time. On the quiet cores it saved a fifth: the two builds had been timed under different loads, and AVX2 gained less.
  Only builds that run side by side, or in turn, can be compared.
- A first count of idle cores from `/proc/stat` gave about 45% during the map. It had left out the column of niced time, in which map threads run.

## The summary of 0.2.0

Builds from just before 0.2.0 (68276d99, or 3a20d35c at 3.1 Gb) against 0.1.0 (74314151), on 32 quiet cores with AVX2.

| | 0.1.0 | 0.2.0 | Times as fast, at worst: wall, CPU | Goal |
| --- | --- | --- | --- | --- |
| 600 Mb at 30x, `--cram --gvcf` | 50.2 to 56.4 s | 13.4 to 15.0 s | 3.51, 3.45 | 3 |
| The same without them | 20.3 to 23.3 s | 9.9 to 11.1 s | 2.05, 2.05 | 2 |
| 3.1 Gb at 8x, `--cram --gvcf` | 98.8 to 102.5 s | 26.4 to 32.3 s | 3.05, 2.93 | **3: missed for CPU** |
| The same without them | 32.9 to 41.1 s | 17.6 to 22.5 s | 1.65, 1.71 | **2: missed** |
| 1,000 patients of 100 kb, `--cram --gvcf` | 8.2 to 9.1 s | 2.8 to 3.2 s | 2.88, 3.02 | **3: missed for wall** |

In the first row, 12% of the cores' time is idle, against a goal of 5%. Beside the index, 13.1 GB pass through storage by the job's own count, which is level with the goal of 1.05 times
the input plus twice the output. Slightly more SNPs are found. A haplotype 10% from the reference had [588 errors where 0.1.0 had 645](bugs/calls/call-accuracy-fell.md), but reads of 50 bases or fewer miss about 1% more variants.
