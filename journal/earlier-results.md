# Results of builds before 0.1.0

These were on [the page of results](../docs/results.md) until 0.2.0. *This version* is commit 27d24a8, *the second version* is 40ce9da, and *the first* is 1202b75.
Unless noted, figures are of three alternating runs on one 32-core machine, with the answers checked.

Six benchmarks that other pages name have been deleted. Commit 5d5d6d5f has them, and all raw results that have since been deleted or replaced.

| Deleted from `bench/` | What now asks its question |
| --- | --- |
| `many-files`, `tiny-tasks` | `rehearsal` |
| `planning`, `read-back` | `many-hosts` and `recovery` |
| `large-files` | `genome` and `gzip-cohort` |
| `encryption` | Nothing. It needs a build from before links were encrypted |

## The main job on one machine

| | Goal | Result | The second version |
| --- | --- | --- | --- |
| [Storage's traffic](parallel-inflating.md#measured) over input + output, for 24 gzip pairs | 1.1x | 1.08x in all three, and 1.09x with a host killed | 2.37x to 2.59x |
| [With `--cram`](cram.md#measured) and a hot region | 1.5x | 1.21x, 1.41x and **1.68x: missed** | 20x, on a small input |
| Pairs over the input: without `--cram`, and with it | 0.25, and 1 | 0.2499 on the whole genome, and 0.72 | 0.54, and 7.3 |
| [A whole genome](whole-genome.md), over its floor | 1.3x | **1.63x to 1.87x: missed.** It takes 42 to 48 s | 99 to 154 s |
| Its idle cores, once the index is loaded | 10% | **9.7% to 11.2%: missed** | 54% to 62% |
| Its CPU time, over the second version's | 1.25x | 0.88x to 1.09x | |
| [One gzip pair](large-files.md#measured) over task-sized files, with fast storage | 1.25x | **1.30x to 1.49x: missed** | 2.07x to 2.68x |
| The error of [`--dry-run`](dry-run.md) | 25% | 4%. With `--cram`, 4%, 11% and **26%: missed** | |

- The runs that count traffic went side by side, and not in turn. When the cores are the limit, pairs wait longer than `--save-every` and
  are written, so the traffic grows. That is the likely cause of the miss with `--cram`.
- `--cram` takes 1.2 to 1.45 times as long where storage is the limit, and three times as long where the cores are.

## Sick hosts

[16 hosts of one core](sick-hosts.md#measured) on one machine, in runs of two to four minutes. Each figure is the time over that of a run
without the sick hosts. A star means that the leader was among them.

| | Goal | Result |
| --- | --- | --- |
| A slow link, a lossy link and a slow processor | 1.2x | 1.197x\*, 1.01x, 1.02x |
| Three processors at a tenth | 1.2x | 0.99x, 1.01x, 1.10x\* |
| Five links at a hundredth | 1.2x | 1.02x, 1.16x\*, 1.01x |
| A link that fails for 3 s in every 6 | 1.2x | 1.10x\*, 1.01x, 1.10x |
| Half the hosts at half speed, against the quick half alone | 1x | 0.76x, 0.77x, 0.76x\* |
| A host lost every 30 s, against all 16 | 1.15x | 1.04x, 1.10x, 1.06x |

No sound host was excluded, but two were dropped for 10 and 24 s, and we do not know why. 8,000 hosts with 80 sick are only modelled.

## Other figures

All-to-all and skew were timed against their rivals with the first version, and the campaign on chr20, the index and Python with the second.
This version takes 1.01x the second's time in grouping, 0.97x to 1.06x in all-to-all, and 0.85x to 0.95x under skew.

| | Result | Misses and doubts |
| --- | --- | --- |
| [The real campaign's counts](real-counts.md) | Ten million lanes of 1,000 patients finish, with the leader killed once. It needs 167 MiB, and 7 ms for its slowest tick | One run, with next to nothing in the files. 8,000 hosts are only modelled |
| [A campaign](campaign.md) on human chr20 | 40 million bases a CPU second on simulated reads, and 840 million a wall second: 14x the first version, 13x at worst. On real reads, 27 million and 8.7x. Against a reference with a genome's load of repeats, 20 million and 11.5x | It takes 1.6x to 2.5x its floor, against a goal of 1.15x. Inflating alone does 200 to 300 million. That reference is made up, and the real reads cover 100 kb |
| [The index](../docs/reference.md) | 3.1 billion bases are [indexed](index-building.md) in 100 s and 8.4 GiB, into 8.6 GB. It took 19 minutes and 56 GiB | One run on a crowded machine, of a made-up genome |
| Against bwa + samtools + bcftools | A 57th of its CPU time on real reads, a 53rd at worst | The samples are so small that the pipeline's start-up weighs heavily |
| [Accuracy](../docs/caller.md#accuracy) | On real variants in simulated reads, at most a fifth of the indel errors of bcftools or freebayes, and no more SNP errors. On real reads, no more errors | No whole genome has been scored: the real reads are 200 kb. At low depth, the qualities of indels are too sure |
| [Hard regions](../docs/caller.md#accuracy) | Half the better rival's errors on real HLA haplotypes, a third on haplotypes 10% from the reference, and a sixth where the reference lacks a paralogue | More errors than the better rival at 5% (24 against 6, of 27,984 variants), and beside structural variants (32 against 17) |
| [Python jobs](python.md#measured) | Binning 1.5 GB takes 0.7 s, where Dask takes 3.7 and `multiprocessing` 0.6. Ten rounds of PageRank take 3.7 s, where PySpark takes 14 | These include each engine's start. Binning took 0.87 s in one round, 1.45x `multiprocessing` against a goal of 1.2x. In a group-by, Dask is level once it is up |
| [Grouping 4 GB](grouping.md) | 2.4 s: 2.9x MR-MPI's speed and 10.3x Spark's | 6.6x without Spark's start-up |
| [All-to-all](shuffle.md) among 128 nodes | 3.5x, 2.0x and 0.98x Open MPI's speed at 64 B, 1 KiB and 16 KiB a pair, in the worse of two rounds | The last two miss their goals of 3x and 1x. On a very crowded machine it was as low as 1.35x, 0.85x and 0.35x |
| [Skew](skew.md) | A 780 MB key goes through nodes of 32 MiB. A hot range costs at most 1.14x, a slow node 1.05x | At worst 1.95x for a hot range at 4 GB, and 1.35x for a slow node in a 4 s job. With this version a slow node cost 1.12x, and 1.22x at worst |
| [Faults](silent-hosts.md) | While one host of 16 is silent, even the leader, the others start tasks at 94% or more of their usual rate | Waves wait for the silent host |
