# What is saved between the two stages

## The problem
Storage may serve and take at most 1.25x (input + index + output). Whatever the first stage saves is
written once and may be read once, so it has to be under an eighth of the FASTQ files. Binned
qualities make those small: 76 gzipped bytes a read in our simulator.

Yet when a patient is reduced, nobody knows where the other 999 vary. The evidence has to give an
honest GT, DP, AD and GQ at any position.

## The options
Bytes of values, as a share of one sample's FASTQ.gz, from
`cargo run --release --example shuffle_bytes -- REF.fa SHEET.csv [bcftools]`.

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
- **A site** holds, for each allele seen, its reads and two sums of log-likelihoods. Those give the
  likelihood of any genotype over any set of alleles, even one that only another sample has. A table
  of genotype likelihoods would need a stand-in allele for that.
- **A stray** is a mismatch too weak to start a site: position, base and quality to the nearest 4.

Whole campaigns, bytes read and written over (input + index + output), with nothing spilled:

| Cohort | Cluster | Ratio |
| --- | --- | --- |
| 8 patients, 2 Mb, 30x | 7 nodes | 1.03 |
| 1,000 patients, 20 kb of targets in 60 Mb, a 50x hot region | 16 nodes of 32 MiB | 1.015 |

When reads do spill, the ratio is lost. The 8 patients on one node of 32 MiB with 4 threads came to 1.9.

## Two grids
Reads are keyed by regions of 4,096 bases, and evidence by windows of 1,024. The second reducer
holds one window of every sample, still encoded: 360 to 570 bytes a sample at 30x. It decodes them
again for each batch of sites that fits its scratch space. In the run of 1,000 patients no node went
over 21 MB. Both grids run through the contigs laid end to end, so many contigs cost nothing.

## What it does not do
- A window of all samples must fit in memory. That is about half a MB for 1,000 samples at 30x, and
  grows with their number and with depth up to the limit of 250x. It is not charged to `--memory`.
- At another sample's indel, a non-carrier's DP is the depth at the anchor. That counts reads which
  end inside the repeat, so its GQ is a little high there.
