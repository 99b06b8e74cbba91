# One person's third copy filtered their own variants, and their relatives'

**Showed.** Called with her trisomic child, a mother lost half of her 440 SNPs on a short chr21 to `DeepExcessHet` and `DeepImbalance`. The child lost 45%, and so did the carriers of long duplications.

**Found by.** An independent test.

**Cause.** Three copies are too deep and out of balance, as a paralogue is. And a site was condemned unless its ordinary carriers outnumbered those with extra copies.

**Fix.** 16 kb that are half as deep again, with no more heterozygotes than a person has, are not raised (`unreliable/witness.rs`). One sure carrier of the usual depth acquits a site against five with extra copies (`unreliable.rs`). [The figures](../../filters-that-cost-calls.md#missing-paralogues).

**Test.** `a_trisomy_filters_no_call` and `one_persons_extra_copies_filter_no_variant_of_a_relative_who_has_none`.

**Cost.** Among real paralogues that the reference lacks, 19 more false calls pass, of 3,759, and 13 more true ones.
