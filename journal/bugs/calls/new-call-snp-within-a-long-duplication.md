# A SNP within a long duplication may be lost

**Showed.** At 300x, of 40 duplications of 150 to 250 bases with a SNP on the other chromosome, 8 were wholly right. Most lost the SNP, and 9 the duplication.
Of 40 homozygous ones with a SNP in one second copy, 15 lost an allele. At any length, a homozygous duplication with a SNP in one first copy is called without it.

**Found by.** The author, in checking [another fix](new-call-homozygous-duplication-doubled.md). It is older than that bug.

**Cause.** If no read crosses a copy, the SNP may be in the copy or on the other chromosome. The doubt gives both records a low `QUAL`, and so `LowQD`.
And spellings of one duplication at one site are made one allele, since too few reads tell them apart.

**Fix.** Where the reads leave the SNP's place open, or cannot span both copies, each haplotype's records are an exact copy and a SNP (`expose_snps` in `haplotype/duplication.rs`). The rival
spellings then agree on both records. The SNP's reads are counted in its column, and it has no phase. It is spared the rules on strands and shares, and does not count towards an unreliable region.
The rule on strands alone lost one in seven of the SNPs in a second copy.

| SNPs that pass, of 40, under duplications of 45 to 300 bases | 30x, before | after | 300x, before | after |
| --- | --- | --- | --- | --- |
| On the other chromosome (of 39) | 20 | 39 | 16 | 39 |
| In the first copy | 0 | 32 | 0 | 32 |
| In the second | 1 | 37 | 0 | 37 |
| In both | 33 | 40 | 34 | 40 |
| In one first copy of a homozygote | 1 | 40 | 0 | 40 |
| In one second copy of a homozygote | 0 | 38 | 0 | 39 |

In the second and third rows, the others are duplications of 45 bases, whose own record spells the SNP. Of the last row's, two lie 14 bases from the junction, in one copy of four, and one is at a duplication that was missed before too.

Giving two spellings of a duplication the prior of one and a SNP was tried earlier. It lost a third of the SNPs on the other chromosome. Respelling every inexact copy made
homozygous SNPs of the differences between a repeat's units, so a spelling that the reads prove is given up only for a single difference.

**Test.** `a_snp_is_called_under_a_duplication_that_is_longer_than_a_read`, `a_snp_in_one_copy_of_a_homozygous_duplication_is_called`, and `a_snp_in_the_second_copy_of_a_duplication_passes_though_its_reads_favour_one_strand`.

**Cost.** The records no longer say which copy of a long duplication has the SNP.
