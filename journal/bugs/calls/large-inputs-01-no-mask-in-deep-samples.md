# From 150x, false heterozygotes of a missing paralogue passed

**Showed.** With a second copy of 5 kb that the reference lacks, 50 of 50 false sites passed at 150x and above. `unreliable.bed`
was empty, and `RD` was 1.02 where the depth was double.

**Found by.** The review of large inputs, at bc4a6a6.

**Cause.** Every depth that the filter saw was counted after thinning, which makes the usual depth and its double both about 250.
So were the depths by which a dip is followed in `pileup/shadows.rs`.

**Fix.** The sieve notes how far it has thinned each position, and the evidence keeps that (`evidence/thinning.rs`). The baseline,
each SNP's score, `RD`, the dips and the sex check undo it. Scores are scaled down to 40x, since real depth varies by more than
chance. [The tables](../../thinning.md) have the accuracy before and after.

**Test.** In `tests/calls/unreliable.rs`: `the_relative_depth_is_that_before_thinning`, and the tests of paralogues, cohorts and
deep true variants, which now also run at 300x.

**Cost.** Evidence grows by 0.1% at 30x and 0.7% at 300x. Its digest changes, so `--reuse` refuses older evidence, and saved work
is not resumed.
