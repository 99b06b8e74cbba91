# The campaign on human sequence

    bench/campaign --data DIR --seed 7 --baseline 1202b75 --rival --no-serial --workloads art real repeats

At 5e52315, on 32 nodes of a quiet 32-core virtual machine, in three alternating rounds. Every VCF was scored. The serial run
was left out. The gain over 1202b75 takes in [the fast path](fast-path.md) and the new caller together.

| Million bases a CPU second | ART reads, chr20 | Real reads, chr20 | Real and 3% satellite, repeat-laden |
| --- | --- | --- | --- |
| Input bases | 1.92 billion | 1.07 billion | 1.10 billion |
| **logstep** | 40.1, 41.4, 40.0 | 26.9, 27.6, 27.1 | 19.5, 20.5, 20.2 |
| 1202b75 | 2.8, 2.9, 3.0 | 3.1, 3.2, 3.7 | 1.7, 1.8, 1.7 |
| **Gain** | **14.2x**, 13.2x at worst (goal: 8x) | **8.7x**, 7.3x at worst | **11.5x**, 11.5x at worst (goal: 2.5x to 4x) |
| bwa + samtools + bcftools | | 0.5, which is 53 to 60 times less | |
| The limit: inflating alone | 295 | 198 | 199 |
| Million bases a wall second: logstep, 1202b75 | 840, 81 | 615, 90 | 303, 47 |
| Errors: logstep, 1202b75 | 138, 953 of 96,113 alleles | 12, 19 of 432 (the pipeline: 22) | 12, 19 of 432 |
| Reads by proof, search and minibwa | 94.95%, 5.05%, 0.00% | 92.49%, 7.51%, 0.00% | 88.65%, 11.34%, 0.01% |
| The index, and the time to load it | 205 MB, 0.15 s | the same | 2,676 MB, 1.6 s |

- The real reads are 128 copies of each of two sets of 100 kb, so caches flatter every contender. ART reads against the repeat-laden
  reference have no such help, and ran at 30.3 to 31.8.
- The pipeline ran on 32 of those samples. They are so small that loading bwa's index and starting bcftools weigh heavily, so its figure is too low.
- The limit is libdeflate's. igzip was 1.24 times as fast in one trial, but its version 2.30 fails on some BGZF files. All the input is BGZF but the satellite reads.
- The index of the 952 Mb reference grew from about 2.2 GB to 2.7. One host loads it at 1.7 GB a second, so the fast path adds about 0.3 s.
  Where storage is the limit, the load takes about 1.23 times as long. That is worked out from the sizes, and was not timed.

## With the fast path and without

`--no-fast-path`, with `--seed 1 --samples 12`, on another machine. The counts do not depend on the machine.

| | Errors with | Errors without | Genotypes changed |
| --- | --- | --- | --- |
| ART, chr20 | 114 | 116 | 21 of 35,270 |
| ART, repeat-laden | 440 | 597 | 194 of 34,794 |
| Real, either reference, among their copies | **12** | **11** | 9 of 547 |
| Real, chr20, each set called alone | 4 | 4 | |

So the goal of no more errors is missed by one in the third row. These are all nine changes on chr20. The first eight lie in one imperfect TA repeat.

| Sample | Position | Without | With |
| --- | --- | --- | --- |
| both | 10,098,344 | no call | A>G, heterozygous |
| HG002 | 10,098,676 | an insertion of 4 | no call |
| HG002 | 10,098,689 | no call | a deletion of 2 |
| HG002 | 10,098,727 | a deletion of 43 | no call |
| HG002 | 10,098,729 | no call | an insertion of 5 |
| HG002 | 10,098,757 | no call | a deletion of 13 |
| HG002 | 10,098,761 | a deletion of 9 | no call |
| NA12878 | 10,024,300, a run of T | 6 more | 2 more, and 1 fewer |

## The floor: missed

Its CPU term is inflating, aligning and calling, timed outside the job by `examples/floor.rs` on all cores at once. The goal was 1.15 times the floor.
The short jobs above take **1.8 to 2.5 times** theirs. With `--copies 4`, which makes 7.68 billion bases:

| | Million bases a wall second | CPU seconds | Outside: inflating, aligning, calling | Over the floor |
| --- | --- | --- | --- | --- |
| ART, chr20 | 983, 1,044, 1,065 | 180 | 22, 77, 26 | 1.97, 1.87, 1.88 |
| ART, repeat-laden | 671, 691, 699 | 251 | 22, 169, 28 | 1.64, 1.61, 1.71 |

The first row has two gaps. The job takes 1.43 times the floor's CPU: by a profile, the rest is parsing, packing and sorting reads, and clearing pages.
And the cores are idle a quarter of the time, for a reason that we have not yet looked for. The second row flatters us, since the aligner outside the job
has its index in small pages. Copies confirm each other's mistakes, so these runs had more errors (401 on chr20) and say nothing of accuracy.

Two things came of the profile. A slice's text is now kept in huge pages, as faulting it in took 6% of all CPU. And release builds inline across crates, for 2% to 6%.

## Before

At 1146046 this page reported 7.7 million bases a CPU second and 1.14 times the floor. That was on a random genome, with minibwa's time as the floor.
It was the aligner that had to go.
