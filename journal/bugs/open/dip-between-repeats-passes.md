# A dip between two copies of a repeat passes as a deletion

**Shows.** A library's depth falls by half in a run of homozygosity, and both ends of the dip lie in copies of one repeat. `--cnv` passes a deletion, with a `CNQ` of 20 or more. An independent review found that no test showed this any longer.

**Cause.** [Such ends confirm a loss](../calls/losses-between-repeats-filtered.md), and that dip has just the reads of a true one. To filter it is to filter every deletion between repeats in such a run, and dips seldom have such ends.

An independent test also passed a rise by half as a duplication, with a `CNQ` of 23: one of about 150 rises in eight simulated people. It does so without young repeats, and did before repeats counted. Its cause has not been sought, and it has no test.

**To try.** Learn a library's dips from its other samples.

**Test.** Expected to fail: `copies::a_dip_in_a_longer_run_of_homozygosity_does_not_pass_between_repeats`.
