# Reading old evidence once

**This is a design. None of it is built, and its figures are estimates.**

**The problem.** When 10,000 genomes join 90,000, each old genome's 1.1 GB of evidence crosses storage about five times. It is read, saved as an artefact, saved again as windows, loaded for the last stage,
and read back although it is only linked. With the dense VCF that is 9.5 GB a genome. [`--pgen --no-vcf`](pgen.md) removes the VCF's share, and leaves the evidence's 5.5 GB.

## What stands in the way

1. **A file of evidence has no index.** It is a chain of frames under one checksum, so nobody can read or check a stretch of it.
2. **The second stage does more than pass windows on.** It also makes each sample's QC sums, its fingerprint, the histograms of depth for the mask, and its track of copy numbers. All need the whole sample.
3. **The engine saves every stage's pairs,** since it does not know that some can be made again for the price of reading them.

So the first step is a small file beside each sample's evidence: the offset and the checksum of each megabase, 3,100 of them in 50 kB, and the results of the second stage that do not depend on the cohort.
Those depend on the sex, `--par` and `--targets`, so the file names them, and a sample whose file does not fit takes today's path and gets a new one. The evidence itself, and so its id, stays as it is.

## Two designs for the rest

| For 100,000 genomes on 8,000 nodes | Tasks read long ranges, and shuffle them from memory | Each reducer reads its own range of every file |
| --- | --- | --- |
| Bytes from storage | 110 TB | The same, and a frame at each end |
| Requests | Samples times waves: with 4 GB of each node's memory, 4 waves, and 400,000 reads of 275 MB | Samples times nodes: 800 million reads of 140 kB, and as many opens |
| Bytes over the network | 110 TB for each round of the router | None |
| A lost node | Its wave reads again, unless its parts are committed | Only its range is read again |
| The engine needs | Map tasks whose pairs are never saved, and that belong to one range of keys | Nothing, but keys that say which range a reducer has |

At a million requests a second the second takes half an hour in opens and reads alone, which few file systems would give. The first is the one to build for a cluster, and the second is simpler and good for some hundreds of samples.
Both should be measured, by requests as well as bytes.

In the first, a task is one sample in one of a fixed number of stretches of the genome, so that tasks depend on the input alone. The leader deals the tasks of one stretch at a time, as a wave of the last stage, beside the saved windows of the new samples.
A committed part already says which keys it covers, so a task whose stretch is covered is never run again.

## Keeping the cohort's sums

The model fits classes of samples, whose counts add up. A release could keep each carrier's sites, and for each position a histogram of depths and stray reads. A new sample is then added, a withdrawn one subtracted,
and all sites are fitted again, so the frequencies equal those of a run from scratch. But a genotype for each old sample at each new allele takes its own depth there, which the histogram lacks.
So only the sites, and not the genotypes, could cost under a tenth. Genotypes would need each sample's depths, which are most of its evidence.
