# An indel beside another gap was not left-aligned

**Showed.** Where a deletion lay just before a repeat that had grown, `bcftools norm` moved 38 of 1,541 records.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** A gap stopped at the haplotype's gap before it, and an insertion was compared with the haplotype and not the reference.

**Fix.** When a haplotype's events become sites, each indel is left-aligned against the reference alone. A chromosome has one
allele at a site, so an insertion that a deletion reaches is written after the deleted bases.

**Test.** `a_repeat_that_has_grown_beside_a_deletion_is_left_aligned`.

**Cost.** Such an insertion's anchor may lie within the deletion, as it does after `bcftools norm`.
