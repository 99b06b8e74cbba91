# A gVCF had `N` for `REF` in Y's pseudo-autosomal regions

**Showed.** `bcftools norm -c e` stopped with "Reference allele mismatch".

**Found by.** An independent test of 0.2.0.

**Cause.** The writers read the aligner's masked genome.

**Fix.** Everything after the first stage reads the unmasked one, and so `cnv.vcf.gz` does too.

**Test.** `references::a_gvcf_has_the_references_own_bases_where_y_is_masked`.

**Cost.** None.
