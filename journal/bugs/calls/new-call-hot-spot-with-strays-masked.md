# A hot spot with stray reads has its true homozygotes masked

**Showed.** In a genome of 30x with 8% of another person's reads, all 20 homozygous SNPs in a stretch of 150x or 300x failed `DeepImbalance`.

**Found by** a tester of `call`, in trying to break [another fix](new-call-many-copies-not-masked.md).

**Cause.** At over three times the usual depth, the mask took a homozygote with strays for a site of many copies, however few the strays were.

**Fix.** The rarer allele must have 60% of the reads that the sample's own chromosomes would give it: both for the reference's allele, and one for another. At 150x all 20 pass.

**Open.** At 300x, 17 of the 20 are still masked. There the strays are nearly as deep as the rest of the genome, so the reads are those of a region with nine
further copies, and no rule can pass the one and mask the other. The masked records keep their right genotypes. Three ways to lean towards the hot spot were measured, on stretches of 6 kb.
The hot spots had 5 or 10 times the usual depth, 4% to 12% of strays, and 1 or 3 SNPs a kilobase. The others had 6 or 11 further copies, alike or in two families, with 1 to 10 shared differences a kilobase.

| | 30x: true SNPs masked, of 1,042 | False ones that pass, of 6,827 | 300x: of 207 | Of 1,709 |
| --- | --- | --- | --- | --- |
| **As it is** | 220 | 116 | 11 | 14 |
| The other fix undone | 0 | 2,844 | 0 | 677 |
| Such sites count by their density alone | 0 | 414 | 0 | 63 |
| Balanced heterozygotes acquit a stretch | 69 | 916 | | |

Each lets more false SNPs pass than it frees true ones. And every genome has such copies, while this bug takes both a hot spot and a contaminated sample. So the old bug was worse, and its fix stays.

**Test.** `a_hot_spot_with_a_few_strays_keeps_its_homozygotes`. Expected to fail: `a_hot_spot_whose_strays_are_as_deep_as_the_genome_keeps_its_homozygotes`.

**Cost.** A site among many copies no longer counts for the mask if the sample's own chromosomes have lost over 40% of their reads there.
