# Kinship

**The problem.** The process that completes the output compared every sample with every other: 5 billion pairs at 100,000 samples, on one thread.
And its sketch of 256 numbers gave a stranger's kinship a standard error of 0.044, which tells one person from two but not relatives from strangers.

| Option | Verdict |
| --- | --- |
| KING's exact sums, from the cohort's genotypes | Each reducer would keep, and send on, a sum for every pair |
| A panel of common SNPs | Needs a file for each species and assembly, and fails on panels of genes |
| The small sketch as a filter, and a large one for the pairs that pass | The second degree starts at 0.088, two standard errors up. A filter that loses no relative passes most strangers |
| Hashing of similar sketches | Finds duplicates, but second-degree relatives are too little alike |
| **A sketch of 4,096 numbers, and all pairs shared among the last stage's reducers** | Chosen. The standard error is 0.011, so the second degree is eight of them up |

Samples fall into groups of 512, and each pair of groups is a key. At 100,000 samples a sketch of about 12 KB goes to 196 keys, which is 2.4 MB, or under 1% of a genome's evidence.
The comparisons are then 2 x 10^13 multiplications, which we reckon at under a core-hour in all. A sketch lists only its buckets that are not 0, so small panels pay for their own SNPs alone.

With few SNPs strangers reach 0.088 by chance. So a pair is listed only if it is also further from 0 than the closest of so many strangers is likely to be.
That allows for the number of SNPs, but not for linkage: over a few hundred kilobases, strangers who share a haplotype are listed.
X is left out, since a man's would count as homozygous.

A parent and a sibling have the same kinship. Telling them apart takes the count of opposite homozygotes, which no linear sketch keeps, so `--ped` accepts either.

## Only where both have reads

The sketch above was that of 0.2.0. It took a site without reads for `0/0`, so [exomes came out unrelated](bugs/calls/call-exome-kinship.md). The errors in this table are reckoned, not measured.

| Option | Verdict |
| --- | --- |
| Count only targeted sites | Does nothing without `--targets`, or for two kits |
| Sketch the coverage too, and take off each sample's share of unshared sites | Assumes that SNPs are as dense in exons as beside them. An error of about 0.06 where a tenth is unshared |
| Sketch the product of one sample's SNPs and the other's coverage | An error of about 0.15 where half is unshared |
| **KING's exact sums, over a sample of windows** | Chosen |

All samples order the windows alike, and each keeps its first, with their SNPs and a bit for every 32 bases that have 8 reads. That is about 12,000 SNPs of a genome, or 3,000 of an exome.
A genome and an exome share only a few hundred of those, unless `--targets` is given. A pair with too few gets no verdict.

It costs much more than the sketch: up to 300 KB a sample, which goes to one key for each 256 samples, and a merge of two such lists for each pair. We reckon that at about a CPU minute for 1,000 samples.
At 100,000 it is 60 to 120 MB for each sample in the last shuffle, and some hundred core-hours.
