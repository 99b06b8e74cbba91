# Reads from elsewhere make false heterozygotes more surely at 300x than at 30x

**Showed.** In one HLA set of `bench/accuracy`, 300x gave 759 errors, and three tenths of the same reads gave 655, 675 and 696.
With another seed it gave 440, against 432 and 453.

**Cause.** Not thinning, but depth. Short stretches gain reads that belong elsewhere: 204 false heterozygotes had an `AB` under 0.3,
and only 19 true ones. A genotype has none, half or all of the reads, so enough strays outweigh the prior however small their share.
At 30x they do so only by luck. The stretches are too short for `unreliable.bed`.

**Open.** A filter was tried for SNPs that under a quarter of 100 reads or more show. It lost true SNPs under paralogues, and so was
confined to an `RD` of 0.5 to 1.5. That brought the 759 down to 676. But with the other seed it saved 4 errors in HLA, and cost 23 in
the strains and the 10% haplotype, whose true heterozygotes are as uneven because their reads are lost. So it was taken out.

**Test.** `a_few_stray_reads_pass_no_more_often_for_being_ten_times_as_many`, which is expected to fail.

**Cost.** None.
