# A homozygous duplication with a SNP in one copy is called at twice its length

**Showed.** Of 100 such duplications of 100 to 149 bases, 67 at 30x and 25 at 300x passed as a heterozygous insertion of twice the length.

**Found by.** A tester of the last fixes.

**Cause.** Since [the fix for triplications](new-call-triplication-called-as-duplication.md), one chromosome with both spellings of the copy explains the reads of two.
It then won by its prior. The true pair pays for two insertions and a difference. The false one paid for one insertion and no difference, and even less if it lay one gap from another candidate.

**Fix.** Several copies that are not all exact now pay as much as that pair, and get no relief as a slip (`haplotype/duplication.rs`). From 120 bases a copy, no read tells the two apart,
and the two duplications are taken, being far commoner. These are 200 loci a row, of 40 to 250 bases, in windows of chromosome 20 with errors in the reads. The odds were chosen on other loci.

| Loci with the right lengths (and with a false one) | 30x, before | after | 300x, before | after |
| --- | --- | --- | --- | --- |
| Both chromosomes duplicated, with a SNP in one second copy | 81 (82) | 161 (0) | 132 (40) | 181 (0) |
| The same, with a SNP in both copies of one chromosome | 146 (38) | 185 (0) | 169 (30) | 194 (0) |
| Six other kinds of duplication, 1,200 loci | 1,144 (2) | 1,144 (0) | 1,185 (0) | 1,185 (0) |
| One chromosome triplicated | 132 (68) | 134 (66) | 150 (50) | 151 (49) |
| The same, with a SNP in one copy | 136 (64) | 109 (90) | 153 (44) | 109 (90) |

What is left of the first two rows is [older](new-call-snp-within-a-long-duplication.md).

**Test.** `a_homozygous_duplication_with_a_snp_in_one_copy_is_not_called_at_twice_its_length`.

**Cost.** The last row: a triplication of 120 bases or more with a SNP in it passes as two duplications again, as it did before the other fix. Its reads are those of the first row, so only one of the two can be right.
