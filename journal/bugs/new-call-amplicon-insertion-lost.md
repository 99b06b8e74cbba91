# An insertion is lost if both mates of an amplicon are clipped at it

**Showed.** A heterozygous insertion of 30 bases had no record at 10 of 110 places in an amplicon. The same reads found all as single reads.

**Found by.** A tester of `call`.

**Cause.** Mates were merged only at a shift that their alignments suggested. Otherwise the reverse one gave up all that came before the forward one's end, and so its clip.

**Fix.** If the alignments suggest no shift, mates are merged at the only one at which their bases agree, with one gap between their alignments. Mates that
stay apart keep that clip if they share fewer than 12 positions (`read/mates.rs`). Of 300 amplicons with a duplication of 20 to 80 bases, 74 indels are missed, where 166 were.
At first, any distance between the alignments was bridged. That gave false insertions in `hom10` of `bench/accuracy`, so now at most 4 bases are.

Three later changes help longer indels. Under `--keep-duplicates`, a reverse mate with a long clip is not trimmed: for all libraries, that had given `hla` 8% more errors at 300x.
An adapter is cut from anywhere in the clip of an unmerged mate. And a duplication's expected reads are reckoned from the depth beside it, not from the starts there, which had made homozygotes `0/1`.
Of 1,800 simulated amplicons of 170 to 280 bases, at 2x150 and with an indel of 30 to 110, 1,380 have 15 bases of some read beyond the indel. Of those, 101 were missed or wrong and 20 failed `LowQD`. Now it is 42 and 1.

**Open.** Most of the 42 that we looked into have under 18 bases beyond the indel, which assembly needs, or a mate too short to align. Of the other 420, nearly all are missed: their mates barely overlap or not at all, so no read shows the whole allele.
That can happen from 20 bases: an independent test lost 8 of 12 insertions of 20 to 40 in the middle of amplicons of 240 to 270, whose mates then share 9 to 16 bases.

**Test.** `amplicons::an_insertion_at_which_both_mates_are_clipped_is_called`, the two that use `call_jump`, and two in `read/mates/tests.rs`. `an_insertion_that_is_nearly_as_long_as_the_overlap_is_called` is expected to fail.

**Cost.** A search of all shifts for each overlapping pair that could not be merged before.
No set of `bench/accuracy --small` changed beyond chance, at 30x or 300x. At 300x, `hla` moves by a tenth whenever 2% of the reads are dropped: over nine such runs it had 5,462 errors before,
and 5,433 after.
