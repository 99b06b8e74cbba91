# A whole genome on one host

`bench/genome` runs one patient at 10x over 3.1 Gb, from one ordinary gzip pair of 14.8 GB, with default options.
Chromosome 20 is real. The other chromosomes are random bases with mosaics of its repeats, satellite and recent
duplications. The variants and the reads are made up too.

`bench/genome --no-serial --baseline OLD --seed 44639` at e6889cf: three alternating rounds on a quiet 32-core machine.

| | 40ce9da | Now |
| --- | --- | --- |
| Seconds | 115.7, 108.9, 113.0 | **50.3, 44.6, 45.8** |
| of which loading the index | 7.6, 6.4, 8.6 | 2.6, 1.5, 1.8 |
| Cores idle after that (goal: under 10%) | 57%, 60%, 55% | 10.5% (**missed**), 9.6%, 9.3% |
| Million bases a CPU second | 21.2, 23.7, 20.5 | 22.1, 24.8, 24.2 |
| Pairs over the input (goal: 0.25) | 0.539 | 0.2499 |
| Storage's traffic over input + output | 1.55 to 1.57 | 1.12 |
| SNPs: precision, recall | 0.9989, 0.9363 | 0.9989, 0.9377 |
| Indels | 0.9994, 0.9339 | 0.9994, 0.9343 |

**The goal of 1.3 times the floor is missed.** The serial run that times the floor did not end in the time that we had. But the
job's own aligning (604 CPU s), all cores for the whole of its reducing (224) and an estimated 90 for inflating come to 29 s, which
overstates calling. So we are at about 1.5x or more. Our three VCFs were the same. On another seed, an earlier build's records equalled the serial run's.

One node, 8 and 32 took 46.3, 44.0 and 45.6 s, once each, before the last changes below. The first ran under `perf`,
and two runs of one node some minutes before had taken 53.7 and 50.5 s, with 15% more CPU time in the aligner. So that comparison is not settled.

## The bottlenecks, in the order that we met them

These are single runs on a quiet 32-core machine, with idle time read from `/proc/stat`.

| At 40ce9da, 101 s | What it was | Now |
| --- | --- | --- |
| 6 s, one core busy | Loading the index | See below |
| 54 s, 46% idle | The map, behind one inflating core for each file | [Slices are inflated side by side](parallel-inflating.md) |
| 32 s, 96% idle | The shuffle, on one thread | [All threads shuffle](coded-pairs.md): 1.4 to 2.2 s |
| 9 s | Calling, genotyping and the output | The same |

That gave 46 to 54 s, and showed what came next.

**Loading the index took 7 s of those,** more than before. We had let four threads store what one thread had read, and that was a
wrong guess: reading was the slower half, and probably suffered from a buffer that other cores had touched. Now a host that is alone
has eight threads that each read and store their own chunks (220852a).

**Huge pages came too late.** One thread asked for them, a page at a time. In a small C program, filling 3.9 GB took 1.9 s that way,
and 0.65 s with four threads that asked for 16 pages each time. It is now eight threads (1a420d3). On memory that a virtual machine had
not touched lately, the old way took 10 s.

**The map was 3% idle,** in bursts. A slice is dealt only to a free thread, which then waits half a tick, and a tick was a
sixteenth of a task. It is now a 64th (a315730). Large clusters are not affected, since their ticks are as slow as their size demands.

**The kernel** was 10% of the CPU time on a busy machine, clearing pages and interrupting threads. [Threads now keep their
buffers](parallel-inflating.md#what-it-costs), and on the quiet machine it was 3%.

## What is left

The floor counts inflating once, aligning and calling. By `perf`, the rest of the CPU time is about:

| | Share |
| --- | --- |
| Inflating blind, beyond inflating once | 11% |
| Packing reads against the reference | 8% |
| Parsing FASTQ, and copying | 5% |
| Sorting and merging | 4% |
| The kernel | 3% |

With no idle core and an index that loaded at once, that alone would be over 1.3x. Blind inflating is the price of having no
chain: the floor assumes that one file can be inflated on all cores for nothing.

The cores are idle mostly at the ends of steps: for 1.5 s while the first stage's evidence is written to one file, and for under a
second each while the last map tasks end and while one reducer writes the sample's evidence.
