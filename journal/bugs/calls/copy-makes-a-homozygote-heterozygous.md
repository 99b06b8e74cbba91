# A spliced copy made a sure heterozygote of a homozygote

**Showed.** Of 12 people, about half had a spliced copy of each gene. 14 sure genotypes were wrong, such as a true `1/1` that passed as `0/1` with `GQ` 99. And 64 sure carriers had no record in their own gVCFs.

**Found by.** An independent test.

**Cause.** Once several contested samples lacked a variant, its site was left alone. The others were then genotyped with their copies' reads of the reference.

**Fix.** The site still passes, but a contested carrier with mixed reads has a `GQ` of at most 7, which is about how often those were wrong. Both counts are now 0.

**Test.** `foreign::a_copy_that_lacks_a_variant_makes_no_sure_heterozygote_of_a_homozygote`.

**Cost.** The true heterozygotes among those carriers are unsure too. No genotype or filter is worked out anew, so the homozygotes are still written `0/1`.
