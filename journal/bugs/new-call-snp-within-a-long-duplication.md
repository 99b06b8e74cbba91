# A SNP within a long duplication may be lost

**Showed.** At 300x, of 40 duplications of 150 to 250 bases with a SNP on the other chromosome, 8 were wholly right. Most lost the SNP, and 9 the duplication.
Of 40 homozygous ones with a SNP in one second copy, 15 lost an allele. At any length, a homozygous duplication with a SNP in one first copy is called without it.

**Found by.** The author, in checking [another fix](new-call-homozygous-duplication-doubled.md). It is older than that bug.

**Cause.** If no read crosses a copy, the SNP may be in the copy or on the other chromosome. The doubt gives both records a low `QUAL`, and so `LowQD`.
And spellings of one duplication at one site are made one allele, since too few reads tell them apart.

**Open.** Two spellings of a duplication were given the prior of one, and a SNP. That mended 25 of 30 of the homozygous kind at 30x, where 11 were right. But it lost
about a third of the remaining SNPs of the first kind, which is commoner. It was not kept. The lengths of the fragments would tell more, but the caller is not given them.

**Test.** Expected to fail: `a_snp_is_called_under_a_duplication_that_is_longer_than_a_read`.

**Cost.** None.
