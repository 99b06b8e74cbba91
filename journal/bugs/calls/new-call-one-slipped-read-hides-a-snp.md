# At 300x, one slipped read could hide a true SNP

**Showed.** A homozygous SNP at the end of a tandem repeat, which some 250 reads showed, had no record. With a tenth of the reads it was called.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A gap that under a twentieth of the reads have does not widen its window, but still proposed a haplotype. Where the repeat ran out of the window,
that haplotype differed from the true one only outside it, and spelt the SNP as a gap. So no read showed either allele clearly, and the site was dropped.

**Fix.** A rare proposal is left out if no read tells it from a haplotype that is there already (`haplotype.rs`).

**Test.** `one_read_that_slipped_does_not_hide_a_snp_at_the_end_of_its_repeat`.

**Cost.** None.
