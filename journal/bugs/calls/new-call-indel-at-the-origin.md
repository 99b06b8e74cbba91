# An indel at the mitochondrion's origin was missed, or spelt as SNPs

**Showed.** Of indels of 2 bases at 1 to 24 bases from either end of a circular contig, those at 4 or less were mostly wrong: 6 were missed, and 3 passed as SNPs. From 6 on all were right.

**Found by** the author, in checking [the circle](../../gvcf-records.md#the-mitochondrion).

**Cause.** Reads were cut at the origin, and a window of haplotypes ended there. A few bases beyond an indel cannot tell it from SNPs.

**Fix.** Each part of a read keeps the other as a soft clip. The mitochondrion's reads are piled apart from its neighbours', on a reference that runs on round the circle.
So both ends see the whole origin, windows and assembly work there as anywhere, and each end reports the events whose anchors it has. A deletion across the origin is cut in two.
One that takes the first base has no anchor: it is written as a deletion after that base, with a SNP of it if need be. Together they spell the true sequence.

**Not kept.** Trimming the reads whose alignment stops at the origin. By 5 bases, it left one false cluster, further in. By 12, it lost the indels up to 8 bases in, and still left false SNPs.
Aligning each read anew, with gaps, before it is cut was not built: a part cannot end with a gap, and the windows would still have had nothing beyond the origin to weigh.

**Tests.** `an_indel_at_the_origin_is_called`, and the two after it: 122 indels within 30 bases of the origin or across it, and minor ones.

**Cost.** None.
