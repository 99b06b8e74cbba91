# At 6x, `QUAL` was too hopeful

**Showed.** Indels with a `QUAL` of 10 to 40 were false nearly four times as often as that says, and SNPs twice.

**Found by.** `calibration`, in `bench/accuracy`.

**Cause.** With few reads, two that have slipped alike prove a site. [Scaling the likelihoods](../../doubt.md#not-mended-the-qualities-of-indels-at-6x) had cost genotypes.

**Fix.** If no carrier has 20 reads, what `QUAL` has over 5 is lowered by up to a fifth for a SNP and half for an indel (`genotype/model.rs`). No genotype changes, and `LowQual` takes the same records.
The shares were read off seed 561204. These are four people of seed 11, on 20 Mb:

| False, and foretold | Before | Now |
| --- | --- | --- |
| SNPs from 10 to 40 | 42 and 22 | 38 and 35 |
| Indels from 10 to 40 | 46 and 12 | 18 and 24 |
| Indels from 5 to 10 | 67 and 35 | 96 and 57 |

The last row would take a higher threshold for `LowQual`, which would lose more true indels than false ones.

**Test.** `a_site_of_few_reads_is_less_sure_than_a_deep_one_with_the_same_likelihoods`.

**Cost.** A filter on `QUAL` keeps fewer shallow sites.
