# A site had no record if two alleles explained its reads about as well

**Showed.** At 30x, 8 of 300 tandem triplications had no record in the cohort's VCF. Other such sites had a `QUAL` of over 300 in the gVCF.

**Found by** the author, in checking [another fix](new-call-triplication-called-as-duplication.md).

**Cause.** A site is genotyped only if what speaks for its alleles could outweigh their prior. Each was measured against the best genotype without it, which had the other.

**Fix.** A site's strongest allele is measured against the reference (`Evidence::suggestions`).

**Test.** `doubt_between_two_alleles_does_not_weaken_what_speaks_against_the_reference`.

**Cost.** None. Such a record may have the wrong one of the two alleles, and its `GQ` says so.
