# Others' spliced copies filtered a carrier who had none

**Showed.** Of four people, two had spliced copies. 97 true genotypes failed from reads, and passed in a join of the same people's gVCFs.

**Found by.** An independent review.

**Cause.** Two contested carriers outvoted one whose own reads proved the variant. And the copies' differences, which a gVCF lacks, were taken for a missing paralogue's too.

**Fix.** One proof outweighs ten contested carriers, and contested sites are no sign of a paralogue.

**Tests.** `foreign::two_peoples_copies_cost_a_third_no_variant`, and `foreign::near_spliced_copies_a_join_of_the_gvcfs_passes_nothing_that_fails_from_reads`.

**Cost.** In a small cohort, a copy that goes unnoticed in one sample passes its false call, as it would in that sample alone.
