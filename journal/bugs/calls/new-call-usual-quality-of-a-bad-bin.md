# One badly overrated quality made heterozygotes homozygous

**Showed.** 1% of the bases said Q25, and erred a quarter of the time. Two heterozygous SNPs of 997 passed as `1/1`, with 6 and 5 reads of the reference's allele.

**Found by.** A tester of `call`.

**Cause.** Matching bases count with a usual quality: the highest reported one that is no better than all bases together. That could be the overrated one, so they counted as Q6.

**Fix.** It is the best of those by its observed errors (`errors/quality.rs`). On 997 simulated SNPs and indels at 30x, such reads had one wrong genotype before, and have none.
Five other mixes of three or six qualities, true or overrated, have the same errors as before: three missed variants in all.

**Test.** `the_usual_quality_is_not_one_that_errs_far_more_often_than_all_bases_do`.

**Cost.** None.
