# Another sample's true SNP became a false one

**Showed.** A sample has two indels in a repeat, and no SNP. Once another truly had a SNP there, the first passed as `0/1` too: at 26 of 300 repeats, and at 11 with a `GQ` of 99. Its own gVCF had none of them.

**Found by.** An independent test.

**Cause.** Reads that end within the repeat have no gap, and their mismatches stayed as strays, though the haplotypes had ruled the SNP out. The cohort weighed those as a plain pileup.

**Fix.** Strays speak against the reference by 9 dB at most, since a column with 10 has been weighed (`evidence/observation.rs`). That holds for old evidence too. [The figures](../../filters-that-cost-calls.md#strays).

**Open.** The sample [may still be an unsure carrier](../open/neighbours-snp-leaves-an-unsure-carrier.md).

**Test.** `indels_that_mimic_another_samples_snp_make_no_sure_carrier`.

**Cost.** At 2x to 4x, a few sites have a lower `QUAL`.
