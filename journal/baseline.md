# The baseline

Commit **196fb43** is the first on which a campaign ran from start to finish on the cluster path.
To compare with it, build it and pass the program to `bench/campaign --baseline`, which times both
in turn on the same data.

## Its figures

`bench/campaign --small --rival --seed 1`: 8 patients at 30x on 1 Mb, with a hundredth of it at 50
times that depth. That is 358 million bases, on 32 nodes and 32 cores.

**The machine was badly overloaded** by other work, with a load average of 185 to 390. The wall times
say little, and the floor, which assumes 32 free cores, was out of reach. CPU times and bytes hold up
better.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| logstep, seconds | 5.57 | 2.62 | 4.14 |
| Million bases a second | 64 | 136 | 86 |
| The floor, seconds | 1.34 | 1.18 | 1.07 |
| Until the host held the index, seconds | 0.02 | 0.01 | 0.01 |
| Shuffle, seconds | 0.16 | 0.03 | 0.13 |
| CPU seconds, in all | 52.3 | 46.4 | 42.2 |
| CPU seconds aligning, as the job counts them | 42.9 | 37.6 | 34.3 |
| The same, from the aligner alone on a sample of the tasks | 34.9 | 34.1 | 33.7 |
| bwa + samtools + bcftools, seconds | 25.5 | 20.9 | 29.9 |
| Its CPU seconds, in all | 269 | 243 | 251 |
| Its CPU seconds in bwa | 178 | 160 | 165 |

Storage served 193 MB and took 3 MB, which is 1.02 times input + index + output. Every VCF equalled
the serial run's. SNP precision and recall were 100.00% and 99.93%, and for indels 99.7% and 100%.

## What it shows

- All CPU time is 1.23 times alignment's. So even with no core ever idle, this commit would miss
  the goal of 1.2 times the floor.
- It needs 5.1 to 5.9 times less CPU time than the pipeline. With our aligner in bwa's place the
  pipeline would need half as much, so about 2.0x is owed to the aligner. The other 2.6x to 2.8x is
  owed to the engine and the built-in caller together: no BAM files, and no bcftools.
- The job counts 2% to 23% more alignment time than the aligner takes alone. The larger figure would
  raise the floor and flatter us, so the benchmark prints the ratio of the two.

A wrong guess: the benchmark first split the gain by wall time, taking the CPU time saved in bwa as
spread over 32 cores. That gave the aligner only 1.2x. It credited the engine with every second that
the pipeline had spent waiting for a core. It now splits by CPU time.

## Against it now

On the real reads and chr20, with [the fast path](fast-path.md), logstep does 40 million bases a CPU second against this commit's 2.3. That is **17.1 times**
(14.6 to 18.5), with 12 errors against 19. These are three alternating rounds on a crowded machine:
`bench/campaign --data DIR --seed 1 --samples 12 --nodes 4 --workloads real --baseline 196fb43`. The figures above came from an earlier `bench/campaign`, on a random genome.
