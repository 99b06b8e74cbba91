# An insertion is lost if both mates of an amplicon are clipped at it

**Showed.** A heterozygous insertion of 30 bases had no record at 10 of 110 places in an amplicon. The same reads found all as single reads.

**Found by.** A tester of `call`.

**Cause.** Mates were merged only at a shift that their alignments suggested. Otherwise the reverse one gave up all that came before the forward one's end, and so its clip.

**Fix.** If the alignments suggest no shift, mates are merged at the only one at which their bases agree, with one gap between their alignments. Mates that
stay apart keep that clip if they share fewer than 12 positions (`read/mates.rs`). Of 300 amplicons with a duplication of 20 to 80 bases, 74 indels are missed, where 166 were.
At first, any distance between the alignments was bridged. That gave false insertions in `hom10` of `bench/accuracy`, so now at most 4 bases are.

**Open.** Longer indels are often missed in amplicons: 103 indels in 300 with insertions of up to 150 bases and deletions of up to 300, where 113 were. Single reads miss 81.
Mates that barely overlap are not merged, and no read need reach far enough past the indel. Where a deletion leaves less than a read, pairs miss some that single reads find.
Leaving mates untrimmed whenever the reverse one has a long clip brought the misses down to 47 and 89. It was taken out again, since `hla` then had 8% more errors at 300x.

**Test.** `amplicons::an_insertion_at_which_both_mates_are_clipped_is_called`, and two in `read/mates/tests.rs`. `an_insertion_that_is_nearly_as_long_as_the_overlap_is_called` is expected to fail.

**Cost.** A search of all shifts for each overlapping pair that could not be merged before.
No set of `bench/accuracy --small` changed beyond chance, at 30x or 300x. At 300x, `hla` moves by a tenth whenever 2% of the reads are dropped: over nine such runs it had 5,462 errors before,
and 5,433 after.
