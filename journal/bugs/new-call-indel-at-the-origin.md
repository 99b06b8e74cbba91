# An indel at the mitochondrion's origin is missed, or spelt as SNPs

**Showed.** Of indels of 2 bases at 1 to 24 bases from either end of a circular contig, those at 4 or less were mostly wrong: 6 were missed, and 3 passed as SNPs. From 6 on all were right.

**Found by** the author, in checking [the circle](../gvcf-records.md#the-mitochondrion).

**Cause.** Reads are cut at the origin, and a window of haplotypes ends there. A few bases beyond an indel cannot tell it from SNPs.

**Open.** Trimming the reads whose alignment stops at the origin was tried. By 5 bases, it left one false cluster, further in. By 12, it lost the indels up to 8 bases in, and still left false SNPs. Neither was kept.
A window would have to be given the reads and the reference of both ends, which may lie in two regions.

**Test.** Expected to fail: `an_indel_at_the_origin_is_called`.

**Cost.** None.
