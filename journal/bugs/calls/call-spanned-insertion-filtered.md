# Insertions from 70 bases were filtered, though reads spanned them

**Showed.** 127 of 129 plain insertions of 70 to 110 bases were `Imprecise` at 30x. 0.1.0 passed them.

**Found by.** An independent test of 0.2.0.

**Cause.** Only the part of a clip that lay in the window counted, and that ended before the insertion did.

**Fix.** Outside repeats, the whole clip counts. That left 3 of 45, whose spanning reads had too little flank to be aligned. So an insertion also passes if it is short enough to span and no 18 bases recur in it, since it can then be assembled in only one way.

**Test.** `haplotypes::a_long_insertion_passes_if_reads_span_it_and_only_then`.

**Cost.** None.
