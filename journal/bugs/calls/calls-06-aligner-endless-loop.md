# The aligner could loop for ever

**Showed.** With a reference whose length is a multiple of 64, and which starts with its longest run of T, one read of 300 T never
came back from minibwa.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** minibwa's `mb_bwt_rank2a` counts a symbol even for the primary row. If that is the last row and the blocks are full, it
reads past them, where our layout had ones. That T led to a row that maps to itself.

**Fix.** The totals after the blocks are padded to a whole block with zeros. The phantom symbol is then an A, as it is in any
partial block, and leads to a real row.

**Test.** `a_reference_that_starts_with_its_longest_run_does_not_hang_the_aligner`.

**Cost.** The index's format goes from 3 to 4, so `logstep index` must be run again.
