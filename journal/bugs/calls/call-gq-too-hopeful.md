# At 6x, `GQ` was too hopeful

**Showed.** Genotypes with a `GQ` of 10 to 39 were wrong more often than that says.

**Found by.** `calibration`, in `bench/accuracy`.

**Cause.** Not traced to one term. With few reads, a genotype leans on the prior, and on both chromosomes being read equally often.

**Fix.** With under 20 reads, the cohort's `GQ` is lowered by up to a fifth for a SNP and three tenths for an indel (`genotype/model.rs`). No genotype or `PL` changes, and old evidence gains too.
The shares were read off seed 561204. These are the carriers of seed 11, with a `GQ` of 10 to 39:

| Wrong, and foretold | 0.2.0 | Now |
| --- | --- | --- |
| SNPs | 237 and 169 | 175 and 199 |
| Indels | 54 and 29 | 40 and 37 |

Both sets are simulated, from one person's variants. A gVCF's `GQ` still follows its `PL`, as other tools expect, and `QUAL` [followed later](qual-too-hopeful.md).

**Test.** `a_genotype_of_few_reads_is_less_sure_than_its_likelihoods_say`.

**Cost.** A filter on `GQ` keeps fewer shallow genotypes.
