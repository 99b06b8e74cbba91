# A biobank's release

**The problem.** Adding 10,000 genomes to 90,000 genotypes all of them again. Nobody had run that with a real share of rare variants: `logstep simulate` gave 100,000 people a variant at one base in 80,
and real ones have about one in six. `--rare-variants` now comes near that.

## The rehearsal

`bench/release --seed 8812`, once, on three cores of a crowded machine and a local disk. 10,000 samples of 2 kb at 30x were added to 90,000, whose reads had been deleted, and 500 were withdrawn. The output equalled a run from scratch.

| | In all | For each sample |
| --- | --- | --- |
| Time | 58 s | 0.82 ms of CPU |
| Requests, by the report | 1.8 million | 18 |
| Bytes read, and written | 790 MB, 600 MB | 7.9 KB, 6.1 KB |
| Files | 99,516 | 1 |
| The node's memory | 871 MiB | 9 KB |
| Entries in the fullest folder, at any time | 2,048 | |

`strace` counts more than the report, which leaves out the job's own looks at files: 14 opens, 32 `stat`s and 11 `readlink`s a sample. Planning, sealing and the report took 27 of the 58 s, on a thread or two.
So short a genome has too few SNPs for kinship and no copy numbers, so [a later rehearsal](scale-on-one-machine.md#100000-samples) has a longer one.

## What was found

| | Before | After |
| --- | --- | --- |
| Patterns such as `runs/*/NAME_*` all start alike, so the planner compared each with every other. For 8,000 samples | 48 s | 0.3 s |
| A host's folder of parts had a file for each sample that it had finished | No limit | 2,048 a node |
| [Deflating a column](wide-vcfs.md) | 70 ns | 31 ns |
| Each locus had its own hash table of classes, and nearly every look-up missed the cache. For a sample's window, among 10,000 at 15x | 44 µs | 20 µs |
| One thread merged the notes of a node's calls, each with counts for every sample | Not timed alone | On all threads |
| Copy-number loci passed through the notes | Held by one process | In the parts |

**A wrong guess.** We took the VCF's text for the largest cost. At 15x it is a twentieth of sorting the samples into classes, since errors make a candidate of most positions.

A pattern is still matched in every folder that its wildcards reach. So `runs/*/NAME_*` costs samples times runs, on the hosts that look.

## 32 cores

`--reuse` of all 10,000 samples of `logstep simulate --patients 10000 --genome-size 300k --depth 15 --rare-variants --seed 6021`, from 0.1.0's evidence, on 32 cores that ran nothing else, by `bench/timeline`.
This was before the change to the hash tables.

| Three alternating rounds | 74314151 | Now |
| --- | --- | --- |
| Wall seconds | 22.5, 23.9, 23.9 | 10.2, 9.7, 10.9 |
| CPU seconds | 365, 390, 384 | 172, 163, 179 |
| The VCF, MB | 300 | 265 |
| Requests | 106,000 | 185,000 |
| Cores busy while the joint stage reduces | | 91%, 92%, 91% |
| The same, with its planning and saving | | 86%, 87%, 86% |
| Over the whole job | 51%, 51%, 50% | 53%, 52%, 51% |

Each thread had only nine windows, and most of the stage's idle time is its last. The job's is the work for each sample, which does not grow with the genome.

## At the real size

These are extrapolations. With 10,000 samples of 20 kb at 30x, `--reuse` took 7.9 to 8.3 CPU s, of which about 4.5 are for the samples themselves. That is 18 µs for each window, or 55 s a genome.
100,000 people have three times the variants, which adds about 15 s. The run at 15x above comes to 170 s, so a biobank with some shallow samples lies between.

| | Each genome | 100,000 |
| --- | --- | --- |
| CPU time | 70 to 190 s | 2,000 to 5,300 core-hours, or 0.2 to 0.5 for each of 10,000 new genomes |
| Evidence, which is read three times and written twice | 1.06 GB | 106 TB |
| The VCF, at 500 million variants, which is written twice and read twice | 1 GB | 100 TB |
| Traffic | 9 GB | 0.9 PB |

## Linked evidence

A reused sample's file of evidence is a hard link, under the [rules for CRAM files](sample-as-the-unit.md#linked-cram-files). Its map task finds out whether a new file would be the same: no window dropped or recoded, and no input with a new stamp.
For six samples of 8 Mb at 12x, with 9.7 MB of evidence, a release wrote 22.9 MB against 32.5, and took 1.9 MB of new space against 11.4. It read the same, since the link's check takes the place of the read-back. At the real size that is 95 TB less to write and to keep.
Files under 1 MiB are still copied. They get no bookmark, so the leader's last check would read them all. With that limit lifted, 35 histories of the independent check held.

Evidence was then still written twice among the saved pairs. These ways out were weighed, before [linked runs](old-evidence.md):

| Option | Why not |
| --- | --- |
| Stage 2 reads a reused file itself, and the first stage passes on only its name | Waves are sized by the bytes that go in. One would take all 90,000 samples and emit 95 TB, and any failure would start it again. |
| The last stage reads the samples' files | One request for each sample and block. |
| Stage 2's pairs are held unsaved, as map output is | Only a cohort whose evidence fits in memory gains, and the ledger would need a second kind of finished group. |

## Exomes

Eight simulated exomes of chromosome 20, with 4,000 targets and a quarter of the reads off them, took 19.2, 18.2 and 17.8 CPU s, against 27.8, 27.4 and 22.2 for 74314151, on three crowded cores.
With `--cram --gvcf`, one run each took 32 and 71 s. Three quarters of the time is in the map, as for genomes, and no cost peculiar to targets showed in the profile.
Dropping the reads far from targets would save little. It would also change the error rates that are learnt, so that wider evidence could no longer [be reused](reuse.md#narrower-targets).
