# The end of an amplicon's insertion passed as SNPs

**Showed.** Beside an insertion that was filtered as `Imprecise`, up to five false SNPs passed. It struck 11 of 2,880 hard amplicons.

**Found by.** An independent test of [another fix](new-call-amplicon-insertion-lost.md), which had made it more common.

**Cause.** Where no pair of mates bridges an insertion, only its start is assembled. If its last bases resemble the reference, the other mates are aligned on into them, with mismatches. Only the insertion was marked, and evidence had no such mark for a SNP.

**Fix.** Whatever lies within 18 bases of the guess, and only on a chromosome that has it, is `Imprecise` too (`haplotype/sites.rs`). A window's evidence has a further tail for those marks. Older evidence lacks it, and decodes as before.

**Test.** `amplicons::nothing_passes_that_may_be_part_of_a_guessed_insertion`.

**Cost.** A true SNP in such a place is filtered.
