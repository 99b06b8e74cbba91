# With an unmasked Y, a variant near the pseudo-autosomal boundary is called on Y too

**Showed.** A man's Y had SNPs at 30, 100, 170, 240, 320 and 600 bases inside the boundary. The nearest four passed twice: as heterozygotes on X, and as haploid variants on Y.
In another sample, one at 50 bases passed on Y, and `cohort.vcf.gz` had no record of it on X. The status was 0.
With Y's copy masked, all six were on X alone. 0.1.0 has the nearest four on Y alone, and loses the rest.

**Found by** an independent trial with fresh inputs.

**To make the input.** Give a random `chrX` and `chrY` the same first 12,000 bases, and add an autosome. Put the SNPs on Y. Draw 15x from each of X and Y,
in pairs of 150 bases from fragments of 350. Call as `XY`, with `--par` for those bases of X.

**Cause.** Y's copies were treated as ALT contigs, whose rule only drops the places that seeds lead to. That is enough for a whole contig.
But a read in Y's own sequence had its mate sought beside it, and found in the copy. A read across the boundary stayed whole, too.

**Fix.** The copies are masked as the index is opened. The fast path reads the very bases that a masked reference's table has there, minibwa seeks
mates among `N`, and the caller sees `N`. Any hit that still enters a mask is clipped, so a CRAM can keep the true letters.

**Test.** `up_to_the_boundaries_an_unmasked_y_gives_the_calls_of_a_masked_one`, with each kind of index. As with a masked Y, a SNP of the very last shared base is not called.
In 30 random trials with SNPs and indels around the boundary, all 178 records were the same in every field, masked or not.
