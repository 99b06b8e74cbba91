# Two further copies of a stretch are called as one

**Showed.** Of 100 tandem triplications of 45 to 120 bases, none was right at any depth. Each had no record, or passed as a duplication.

**Found by** the author, in checking [another fix](new-call-duplication-called-twice.md).

**Cause.** The window ended 44 bases into the second copy, so no read showed a third. Nor could a read be laid on the middle copy.

**Fix.** The window of a duplication of under 120 bases is wider, and reads are laid on each copy. A read that cannot tell one further copy from two counts for the
likelier. Of 300 such triplications, 282 are right at 30x and 293 at 300x. It made [some duplications](new-call-homozygous-duplication-doubled.md) and [some repeats](new-call-long-units-miscounted.md) worse, which is mended.

Homozygous triplications of 70 to 99 bases still got a false second allele: 22 of 96. Mates that had been merged across one copy covered fewer positions than one of them has bases, so they were taken to overlap
wholly, and were not laid apart. Their overlap is now reckoned from their length (`haplotype/candidates.rs`), and all 96 are right. The same false evidence had given 26 of 96 with a true duplication beside them their right genotype, by luck.

**Open.** From about a read's length, no read has both junctions, and two further copies on one chromosome give the same reads as one on each.
Of 300 of 120 to 250 bases, 43 are right at 300x, and the others are called as duplications. All are [filtered as `Imprecise`](../../gvcf-records.md#lengths-that-no-read-spans). Widening their windows too mended none to speak of, and lost a few true duplications.
Beside a duplication on the other chromosome, one of 70 bases or more loses an allele, and is filtered too. No read of the duplication is then unlike the triplication's, since mates that are merged across one copy may belong across two.

**Test.** `two_further_copies_of_a_long_stretch_are_both_called` and `a_triplication_of_over_half_a_reads_length_gets_no_shorter_allele`. Expected to fail: `two_further_copies_that_no_read_reaches_across_are_both_called`.

**Cost.** Those windows are up to 120 bases longer.
