# Every human sample has a deletion of the `N` at chrM:3107

**Showed.** A sample without any variant got `chrM 3106 GN>G`, which passed. That `N` only keeps the old numbering, and nobody has a base there.

**Found by.** A tester of `call`.

**Cause.** A mismatch at an `N` is no evidence, but a gap there is.

**Open.** We left a deletion of nothing but `N` out of the alleles that are genotyped, and out of the gVCF. That mended this case. But a tester of the fix found two faults, and it was taken out:

- The reads that lacked the `N` then counted for no allele. Where the other chromosome had another indel there, that passed as `1/1`, at 9 of 20 sites. Without the rule it is `1/2`, as it should be.
- In the context of chrM:3107, `TCTACNTTC`, the gap lay on the `C` at 8 of 20 places, so `AC>A` passed, with the rule as without it. Why it lies there was not traced.

A fix would have to move such a gap onto the `N`, and count its reads for the reference's allele. That was not tried. Leave out deletions at or just before an `N`.

**Test.** Expected to fail: `to_lack_an_unknown_base_of_the_reference_is_no_variant`.

**Cost.** None.
