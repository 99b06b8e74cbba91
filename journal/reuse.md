# Keeping the evidence

Since d638dbd3, evidence no longer stands for reads that are gone unless [the sheet names it](pinned-sheets.md).

## The problem
A campaign of days left only a VCF, so patient 1,001 cost as much as all 1,001. The evidence between the two
stages is all that genotyping needs, and is about 2% of the input. It only had to be kept.

## The design
The first stage emits each window twice: under its block's key for genotyping, and in a chunk under its sample's
key. That key's reducer writes the evidence, and the gVCF from it. Under `--reuse`, a sample's one map task reads
its chunks back, and they cross the first shuffle in place of reads. From there on nothing can tell the
difference, so the output is that of a run from scratch, gVCFs and QC included. For that, a window's bytes had to
stop naming their sample, whose number changes with the sheet. The number is now in the pair's order.

The last stage could have kept its windows as they pass, with no second emission. But then every file would mix
all samples, and one sample could not be read without the rest.

## A file for each sample, or packs
The first version (f585709) wrote a file for each sample. For 1,000 small patients on four hosts of the rig, the
seconds from the end of the first stage to the commit were, in three alternating runs on a busy machine:

| | | | |
| --- | --- | --- | --- |
| No evidence kept | 0.2 | 0.2 | 0.2 |
| A file for each sample | 3.1 | 3.2 | 3.0 |
| A file for each reducer, up to 64 MiB (0c182ae) | 0.4 | 0.4 | 0.4 |

The first stage took 2 to 4.6 s, so the files doubled the job. Each is created, synced, linked and checked, over the
network. A whole genome's evidence fills a file anyway. A cluster with more reducers than samples still writes one for each.

## Which sample is the same
The reads may be gone, so the sheet's paths and patterns are compared as text. That alone would be wrong in two
ordinary cases: a file that was delivered again, and a pattern that has come to match a further lane. So the
evidence also has a sum of hashes of each lane's names, sizes and times. Whoever lists the sample's files
compares that, and falls back on the reads. If some are gone, the sum cannot be checked, and the paths decide.

## What it costs
The goal is a tenth of the CPU time of a run from scratch. At first it was 7.3 s against 27 s, for 1,001 patients over
50 kb. The genotyper was to blame, and [classes of samples](joint-genotyping.md#classes-of-samples) cured that.
`bench/cohort reuse`, over 100 kb of chromosome 20 and on four cores of a busy machine, now takes 2.4, 2.7 and 2.7 CPU
seconds against 35, 36 and 43: at worst 7.4%. Over 50 kb, two earlier runs gave 8% and 12%, as fixed costs weigh more.

What is left is mostly decoding each window twice, once for the sample's QC and once to genotype, and loading the
index. Saving the QC sums would spare the first, but they depend on `--par`, which could then not be corrected.

## Narrower targets
Targets decided two things in the evidence: which windows are kept, and a count of the bases on target, for `mean_depth`. That count could not be had for other
targets, so the figure now comes from the windows' depths, as `autosome_depth` always did. At 30x they give 28.815 and 28.814. Where reads were thinned it is an estimate.

The manifest lists the windows, and not the targets, since those are what must be covered. The new output has only its own windows, as a run from scratch would.
So `--overwrite` refuses to narrow a sample whose reads are gone. An exome of 0.1.0 has only a digest of its targets, and fits only those.

## gVCF
Blocks come from the depth steps, and GQ falls wherever a stray mismatch lies, so no read is needed. Hail's
combiner, which is made for GATK's files, takes twelve of them. Its genotypes were the cohort VCF's at 99.8%.

## In detail

- A reused CRAM file is hard-linked if a copy would have the same owner and permissions. It is checked, unless it is linked, `--trust-dates` is given, and it is no newer than its output.
- Evidence of format 1, from before 0.1.0, knows a sample's files only by their names, sizes and dates. It is reused if those are all the same, or the files are all gone.
