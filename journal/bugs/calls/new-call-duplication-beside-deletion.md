# A duplication beside a long deletion was called as a cluster of false variants

**Showed.** With a tandem duplication of 40 to 119 bases and a deletion of 50 up to 110 bases after it, 100 of 100 loci were wrong, at 30x and at 300x.
Before [windows were widened](new-call-triplication-called-as-duplication.md), 54 were.

**Found by** a tester of `call`.

**Cause.** A haplotype was aligned to the reference in a band with 32 cells on either side. An insertion and a deletion that both exceed that leave the band.

**Fix.** The band has 128 cells on either side, or 64 or 32 if the haplotype is too long for that (`haplotype/alignment.rs`). Now none of the 100 is wrong.

**Test.** `a_duplication_and_a_long_deletion_on_one_chromosome_are_not_spelt_as_a_cluster`.

**Cost.** Up to four times the cells for a haplotype whose differences span over 64 bases, within the same limit as before.
