# At 300x, true homozygotes were filtered as `StrandBias`

**Showed.** 6 of 20,122 true SNPs in one sample, and 6 of 897 variants in segmental duplications. All were homozygous.

**Cause.** Strays from a similar sequence showed the reference's allele, mostly on one strand. At 30x they are too few for an `FS` of 60.

**Fix.** The filter spares a variant if every carrier has two alternate alleles, which an artefact of one strand would not give.
`FS` is as it was. For heterozygotes the filter is right at 300x: all 45 calls that it took out of the HLA set were false.
**Open:** a haploid carrier, as of the mitochondrion or a man's X, is not spared. An artefact of one strand can give it the same genotype as
a true variant, so another rule is needed, and none has been tried against a truth set.

**Test.** `a_deep_homozygote_passes_though_some_strays_on_one_strand_show_the_reference`. Expected to fail:
`a_deep_haploid_variant_passes_though_some_strays_on_one_strand_show_the_reference`.

**Cost.** None.
