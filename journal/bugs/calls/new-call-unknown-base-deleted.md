# Every human sample has a deletion of the `N` at chrM:3107

**Showed.** A sample without any variant got `chrM 3106 GN>G`, which passed. That `N` only keeps the old numbering, and nobody has a base there.

**Found by.** A tester of `call`.

**Cause.** A mismatch at an `N` is no evidence, but a gap there is.

**Fix.** After a window is decoded, such a deletion is merged with the reference's allele: its reads, its likelihoods and its phase (`evidence/unknown_bases.rs`).
So it holds for older evidence too. A gap counts if it can move onto nothing but `N`, with `N` matching any base. An aligner takes an `N` for some base, and may put the gap on the one before.

An earlier fix only left that allele out, and was taken back. Its reads then counted for no allele, so another indel there passed as `1/1` at 9 of 20 sites. And in chrM's own
context, `TCTACNTTC`, the gap lay on the `C` at 8 of 20 places.

**Test.** `to_lack_an_unknown_base_of_the_reference_is_no_variant`, and `an_unknown_base_gives_no_deletion_in_any_context_and_hides_no_other_indel`.

**Cost.** A few bases of the reference are fetched for each deletion that is decoded. A true deletion of the base before an `N` is not called.
