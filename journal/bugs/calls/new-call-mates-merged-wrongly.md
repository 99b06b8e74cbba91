# The fixes for amplicons gave false calls

**Showed.** Three kinds of false record passed, the first two in whole genomes too.

1. A deletion of one unit, where mates shared under 12 bases inside a tandem repeat.
2. An insertion of 160 to 220 bases with one read's error in it, ten times as often as before.
3. A SNP that only forward reads had, and that each reverse mate contradicted.

**Found by.** A tester of `call`.

**Cause.** The [search for the mates' shift](new-call-amplicon-insertion-lost.md) never tried so short an overlap, and took the next unit's for the only one (1).
It also let single pairs cross a long insertion, each with its own spelling (2). Mates that stayed apart [counted for the first one's strand](new-call-amplicon-strands-made-up.md),
even if that one's bases were thrown away for disagreeing (3).

**Fix.** The search is made only if the alignments give an overlap of 12 bases or more, and [the bases contradict that](new-call-long-units-miscounted.md). It bridges at most 100 bases (`read/mates.rs`).
Mates that stay apart keep their own strands. If they differ by one base outside a repeat, the forward one's quality there falls by the reverse one's, which is then trimmed.
Without that, a base that 60% of the forward mates misread passed in 30 amplicons of 40 at 30x. Now it passes in none.

**What is left** no longer passes: no read spans such an insertion, so it is [filtered as `Imprecise`](../../gvcf-records.md#lengths-that-no-read-spans). At 30x, 7 of 300 insertions of 160 to 220 bases are misspelt, where 5 were before those fixes and 14 in between. At 300x none is. Few placed reads reach the middle of one.
A window wide enough for each of those to vote there was tried, and left 7 or 8.

**Test.** `mates_that_barely_meet_in_a_repeat_are_not_merged_a_unit_further_on` and `no_single_pair_spells_a_very_long_insertion` in `read/mates/tests.rs`,
and `amplicons::a_base_that_only_forward_mates_misread_is_not_called`, with its twin `a_base_that_only_forward_mates_misread_is_not_called_at_30x`. And `haplotypes::a_long_insertion_does_not_pass_with_a_reads_error_in_it_at_30x`.

**Cost.** Fewer pairs are merged across a long indel.
