# Some reads that overhung the reference's first base were not mapped

**Showed.** Of single reads that ran off the start of the first contig, one in eight was unmapped: all those on the reverse strand that had a certain base just outside it.
That matters for a circular genome or a reference of amplicons. A human one starts with `N`. Some toy references also got an index that failed its own checks.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** minibwa's `mb_bwt_rank2a` counts a symbol [even for the primary row](calls-06-aligner-endless-loop.md). So a match that reaches the end of the index's text
can grow by one more base, and its seed then lies somewhere else.

**Fix.** A read that has no hit, and has the text's last 21 bases, is mapped again from short seeds, as reads of ALT contigs are.
A k-mer whose range lies past the last row is left out of the table.

**Test.** `a_read_that_overhangs_the_first_base_is_placed_whatever_lies_beyond` and `the_index_of_any_tiny_reference_passes_its_checks`.

**Cost.** One pass over each read that minibwa cannot place.
