# What is saved between the two stages

## The problem
Storage may serve and take at most 1.25x (input + index + output). Whatever the first stage saves is
written once and may be read once, so it has to be under an eighth of the FASTQ files. Binned
qualities make those small: 76 gzipped bytes a read in our simulator.

Yet when a patient is reduced, nobody knows where the other 999 vary. The evidence has to give an
honest GT, DP, AD and GQ at any position.

## The options
Bytes of values, as a share of one sample's FASTQ.gz, as the example `shuffle_bytes` of 1202b75
measured them.

| Saved | ours, 6x | ours, 30x | dwgsim, 6x | NA12878, 34x |
| --- | --- | --- | --- | --- |
| Whole reads | 417% | 416% | 230% | 308% |
| Reads as differences ([read-format.md](read-format.md)) | 26% | 26% | 10% | 16% |
| **Exact depth, every mismatch, likelihoods at sites** | **3.3%** | **2.1%** | **2.9%** | **2.0%** |
| The same, less the lone mismatches | 2.5% | 1.4% | 1.6% | 1.0% |

The last row is the same code with the line that keeps strays taken out of `pileup/snp.rs`. It is
what a gVCF's reference blocks amount to. We keep the mismatches. They cost about one point, and
without them a sample with 1 read in 5 for its neighbours' allele would be written `0/0:5:5,0`.
LZ4 makes the evidence slightly larger.

- **Depth** is a list of steps in Golomb codes. There are two tracks, so that reads with a mapping
  quality under 10 count in DP but lend next to nothing to GQ.
- **A site** holds each allele's reads by strand, and the likelihood of each genotype, as a gVCF does.
  One more allele stands for any that the reads don't show. At first it held two sums for each allele,
  which give any genotype's likelihood if every read shows just one allele. With haplotypes and slips
  a read may fit several, so that had to go. The evidence is still about 3% of the FASTQ.gz.
- **A stray** is a mismatch or a gap too weak to start a site.

At another sample's indel, only the reads that cross the whole repeat speak for the reference. At first
all reads over the anchor did, which made GQ too high. Those that end inside are now taken off, as far
as the steps of the depth show them, and at least as many as reads of 150 bases would lose.

Whole campaigns, bytes read and written over (input + index + output), with nothing spilled:

| Cohort | Cluster | Ratio |
| --- | --- | --- |
| 8 patients, 2 Mb, 30x | 7 nodes | 1.03 |
| 1,000 patients, 20 kb of targets in 60 Mb, a 50x hot region | 16 nodes of 32 MiB | 1.015 |

When reads do spill, the ratio is lost. The 8 patients on one node of 32 MiB with 4 threads came to 1.9.

## Two grids
Reads are keyed by regions of 64 kb, which is what learning error rates needs ([caller.md](caller.md)).
Evidence is cut into windows of 1,024 bases, of 360 to 570 bytes a sample at 30x, so that the second
stage can hold one of every sample ([joint-genotyping.md](joint-genotyping.md)). Both grids run through
the contigs laid end to end, so many contigs cost nothing.
