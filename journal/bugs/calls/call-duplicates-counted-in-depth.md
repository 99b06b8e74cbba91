# Duplicates counted in `DP` and `AD`

**Showed.** The same molecules were read at 2x150 and at 2x100. The CRAM flagged half the reads, but `DP` rose by a third, and `duplicate_fraction` was 0.29.

**Found by.** An independent test of 0.2.0.

**Cause.** Each read was judged by its own end, and merged mates had only the forward one. The caller also lacked the CRAM's rule that a single read is a copy of any pair that starts as it does.

**Fix.** A molecule has one entry, which notes the winner's rank and the ends that have come (`caller/duplicates.rs`). The CRAM picks its copy by the same rank, where it took Picard's exact sum of qualities.
The two still keep different copies if one is split, is clipped at its start, or ties in rank. They keep the same number.

**Test.** `order::depths_flags_and_the_fraction_agree_that_shorter_and_single_copies_are_duplicates`.

**Cost.** Two more entries in a small table for each pair.
