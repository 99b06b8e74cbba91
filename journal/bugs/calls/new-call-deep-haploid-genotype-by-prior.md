# A deep haploid genotype with mixed reads was decided by the prior

**Showed.** On the mitochondrion at 300x, a SNP that 72% of the reads showed had no record. Beside three true carriers, a sample with 35% was called `1`.

**Found by** a tester of `call`.

**Cause.** Likelihoods count from the best diploid genotype, which was the heterozygote. Both homozygotes were over 2,047 decibels behind it,
where the model's table of ratios ends, so they tied.

**Fix.** The model counts from the best genotype that the sample's ploidy allows (`genotype/model.rs`).

**Test.** `a_deep_haploid_sample_has_the_allele_of_most_of_its_reads`.

**Cost.** None.
