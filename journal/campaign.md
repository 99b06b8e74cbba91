# The campaign against its floor and its rival

`bench/campaign` at 1146046, on 32 nodes of a quiet 32-core virtual machine: 32 patients at 30x, with
a hundredth of the genome at 50 times that depth. Three alternating rounds. Every VCF was scored
against the truth, and the three were identical. The serial run was left out (`--no-serial`).

## The floor

12 Mb, which is 17.2 billion bases and 9.1 GB.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| logstep, seconds | 69.6 | 69.2 | 70.4 |
| The floor, seconds | 61.2 | 60.8 | 62.1 |
| CPU seconds, in all | 2,203 | 2,190 | 2,233 |
| CPU seconds aligning, as the job counts them | 1,958 | 1,947 | 1,988 |
| The same, scaled up from 3 s of the aligner alone | 1,514 | 1,600 | 1,568 |

That is 247 million bases a second, and **1.14 times the floor** in every round, against a goal of
1.2. The host had the index after 0.06 s, and shuffles took 1.5 s. Storage served 9,129 MB and took
147 MB, 1.02 times input + index + output.

The cores are busy 99% of the time. The gap is CPU spent on other things than aligning: 12%.

**A doubt.** The floor rests on the job's own count of alignment time, which is 1.22 to 1.29 times
the estimate from the aligner alone. By that estimate we are at 1.38 to 1.47 times the floor, and
miss the goal. On the small cohort below, whose runs are as short as the sample, the two differ by
3%, 14% and 2%. We do not yet know whether the short sample is too kind, or the job slows the aligner.
It is not page faults: a profile of one such patient on 8 nodes has 2% of its samples in the kernel.

**Since the index is in [huge pages](huge-pages.md)** (dd0b7cf, on a machine whose speed drifted) the campaign is 1.09 times as fast
as just before. The floor fell more, so the ratio rose from 1.13-1.14 to **1.15-1.17**. They also explain part of the
doubt: the aligner alone gets huge pages from ext4's cache, and the job had none. The job's count is now 1.07 to 1.21
times that estimate, by which we are at 1.25 to 1.41 times the floor, and still miss the goal.

## The rival and the baseline

The pipeline would need about ten minutes a round for that cohort, so this one has 1 Mb, which is
1.43 billion bases: `bench/campaign --genome-size 1M --rival --baseline ...`.

| | Seconds | CPU seconds | Of those, aligning |
| --- | --- | --- | --- |
| logstep | 4.98, 4.97, 4.59 | 150, 149, 137 | 126, 127, 117 |
| The [baseline](baseline.md), 196fb43 | 5.27, 4.96, 4.64 | 160, 149, 140 | 135, 126, 119 |
| bwa + samtools + bcftools | 51.5, 47.3, 45.9 | 1,018, 935, 885 | 624, 567, 525 |

- **10.0 times the pipeline's speed,** 9.5 at worst, against a goal of 4. By CPU time it is 6.3 to 6.8
  times. The pipeline keeps only about 60% of the cores busy on so small a genome, and might do
  better on a large one.
- About 1.9x of that is owed to the aligner. The other 5.3x is the engine and the built-in caller
  together: no BAM files, no bcftools, and no idle cores.
- **The gain over the baseline is 1.01x** (1.00 to 1.06), which is none. The engine's tuning helped
  [grouping](grouping.md), and the campaign spends its time in the aligner.
- A 5 s campaign takes 1.26 times its floor. The goal is for one of a minute or more.
