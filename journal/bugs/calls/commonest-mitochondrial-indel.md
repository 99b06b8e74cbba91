# The commonest mitochondrial allele was not the genotype

**Showed.** An indel of one base in a run of six or seven, in 55% to 60% of the molecules, got a `GT` of 0 and failed `Heteroplasmy`.

**Found by.** An independent test.

**Cause.** Only long gaps were genotyped by their counts. Elsewhere the allele won that best explained the others' reads as slips or errors.

**Fix.** Any mitochondrial site whose likeliest allele is not its commonest is weighed by its counts (`evidence/heteroplasmy.rs`).

**Test.** `the_commonest_length_of_a_run_is_the_genotype`.

**Cost.** In a run so long that most reads slip, the genotype is the length that most show.
