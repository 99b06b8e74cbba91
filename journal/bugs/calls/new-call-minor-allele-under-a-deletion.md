# A mitochondrial SNP under the commoner molecule's deletion has no record

**Showed.** 65% of the molecules had a deletion, and the other 35% a SNP within it. `cohort.vcf.gz` had only the deletion, in 6 cases of 6, with status 0.
The gVCF had the SNP, as `GT` `0` with an `AD` such as `0,102` and a `GQ` of 0. 0.1.0 has no record in either.

**Found by** an independent trial with fresh inputs.

**To make the input.** Take a random `chrM` of 16,569 bases, and pairs of 150 bases from fragments of 350. Draw 325x from a copy with deletions of 2, 9 and 30 bases,
far apart, and 175x from a copy with a SNP within each. Call with `--gvcf`.

**Cause.** Where the model found no carrier, a sample without reads of the reference's allele was taken to have no genotype, and so no notable alleles.

**Fix.** Such a sample is missing only if it has no notable allele either. Under a deletion, an allele's share is judged among all reads, those that lack the site included.
Otherwise three errors in the reads of a fixed deletion made a record.

**Test.** `deletions::a_rarer_molecules_allele_under_the_commoner_ones_deletion_has_a_record`.
