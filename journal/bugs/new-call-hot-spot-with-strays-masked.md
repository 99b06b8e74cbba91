# A hot spot with stray reads has its true homozygotes masked

**Showed.** In a genome of 30x with 8% of another person's reads, all 20 homozygous SNPs in a stretch of 150x or 300x failed `DeepImbalance`.

**Found by** a tester of `call`, in trying to break [another fix](new-call-many-copies-not-masked.md).

**Cause.** At over three times the usual depth, the mask took a homozygote with strays for a site of many copies, however few the strays were.

**Fix.** The rarer allele must have 60% of the reads that the sample's own chromosomes would give it: both for the reference's allele, and one for another. At 150x all 20 pass.

**Open.** At 300x, 17 of the 20 are still masked. There the strays are nearly as deep as the rest of the genome, so the reads are those of a region with nine
further copies. Undoing the other fix would let all the false SNPs of such regions pass, and every genome has some. The masked records keep their right genotypes.

**Test.** `a_hot_spot_with_a_few_strays_keeps_its_homozygotes`. Expected to fail: `a_hot_spot_whose_strays_are_as_deep_as_the_genome_keeps_its_homozygotes`.

**Cost.** A site among many copies no longer counts for the mask if the sample's own chromosomes have lost over 40% of their reads there.
