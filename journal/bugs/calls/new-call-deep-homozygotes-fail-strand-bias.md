# At 300x, true homozygotes were filtered as `StrandBias`

**Showed.** 6 of 20,122 true SNPs in one sample, and 6 of 897 variants in segmental duplications. All were homozygous.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Strays from a similar sequence showed the reference's allele, mostly on one strand. At 30x they are too few for an `FS` of 60.

**Fix.** The filter spares a variant if every carrier has two alternate alleles, which an artefact of one strand would not give.
`FS` is as it was. For heterozygotes the filter is right at 300x: all 45 calls that it took out of the HLA set were false.
A haploid carrier, as of the mitochondrion or a man's X, can get its genotype from such an artefact. So it is spared only if a tenth of each
strand's reads show the variant. In haploid copies of the HLA set and the duplications at 300x, all 21 calls that the filter had taken out were true.

**Test.** `a_deep_homozygote_passes_though_some_strays_on_one_strand_show_the_reference`,
`a_deep_haploid_variant_passes_though_some_strays_on_one_strand_show_the_reference`, and
`a_haploid_variant_that_the_other_strand_contradicts_does_not_pass`. The simulated reads have no artefacts of one strand, so only that test has one.

**Cost.** None.
