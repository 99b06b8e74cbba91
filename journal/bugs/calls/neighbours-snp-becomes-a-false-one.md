# Another sample's true SNP became a false one

**Showed.** A sample has two indels in a repeat, and no SNP. Once another truly had a SNP there, the first passed as `0/1` too: at 26 of 300 repeats, and at 11 with a `GQ` of 99. Its own gVCF had none of them.

**Found by.** An independent test.

**Cause.** Reads that end within the repeat have no gap, and their mismatches stayed as strays, though the haplotypes had ruled the SNP out. The cohort weighed those as a plain pileup.

**Fix.** A SNP that the haplotypes have ruled out leaves no strays (`pileup.rs`). And strays speak against the reference by 9 dB at most, since a column with 10 has been weighed (`evidence/observation.rs`). That holds for old evidence too. [The figures](../../filters-that-cost-calls.md#strays).

**Test.** `a_snp_that_another_sample_has_in_a_repeat_is_not_given_to_one_whose_indels_mimic_it`.

**Cost.** At 2x to 4x, a few sites have a lower `QUAL`.
