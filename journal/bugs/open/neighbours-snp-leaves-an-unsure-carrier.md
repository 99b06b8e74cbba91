# Indels in a repeat can make a sample an unsure carrier of another's SNP

**Showed.** This is what is left of [a false SNP with a `GQ` of 99](../calls/neighbours-snp-becomes-a-false-one.md). At 27 of 300 such repeats the sample is still `0/1`, with a `GQ` of about 10.
By the model's prior, that would reach 20 to 25 where over nine tenths of a large cohort's chromosomes have the SNP.

**Found by.** An independent test.

**Cause.** A SNP that the haplotypes have ruled out leaves strays, which still count for 9 dB.

**The fix that was taken out.** The commit "caller: leave no strays of a refuted SNP" mended all 27. But no figure on real reads may get worse, and the real trio's Mendelian errors at 13x rose from 33 to 34.
There it takes a false SNP from the mother, which her child keeps. [The figures](../../filters-that-cost-calls.md#strays).

**Test.** Expected to fail: `indels_that_mimic_another_samples_snp_make_no_carrier_at_all`.
