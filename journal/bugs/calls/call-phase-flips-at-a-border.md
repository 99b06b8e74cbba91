# Phase flipped at a region's border

**Showed.** Over 250x, two SNPs of one chromosome were `0|1` and `1|0` in one set, at 40 of 120 borders that had a `1/2` indel just beyond.

**Found by.** An independent test of 0.2.0.

**Cause.** A set was oriented by its first site's allele numbers. Those follow the counts of reads, and the two regions thin differently.

**Fix.** It is oriented by the alleles' sequences.

**Test.** `phase::phase_does_not_flip_at_a_border_before_two_different_insertions`.

**Cost.** None.
