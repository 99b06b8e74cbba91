# With an unmasked Y, a variant near the pseudo-autosomal boundary is called on Y too

**Showed.** A man's Y had SNPs at 30, 100, 170, 240, 320 and 600 bases inside the boundary. The nearest four passed twice: as heterozygotes on X, and as haploid variants on Y.
In another sample, one at 50 bases passed on Y, and `cohort.vcf.gz` had no record of it on X. The status was 0.
With Y's copy masked, all six were on X alone. 0.1.0 has the nearest four on Y alone, and loses the rest.

**Found by** an independent trial with fresh inputs.

**To make the input.** Give a random `chrX` and `chrY` the same first 12,000 bases, and add an autosome. Put the SNPs on Y. Draw 15x from each of X and Y,
in pairs of 150 bases from fragments of 350. Call as `XY`, with `--par` for those bases of X.

**Cause.** Not traced. The distances fit pairs that reach Y's own sequence, and so stay on Y.

**Open.** A reference whose Y is masked avoids it.

**Test.** None yet.
