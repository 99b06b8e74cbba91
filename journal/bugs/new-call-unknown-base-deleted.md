# Every human sample had a deletion of the `N` at chrM:3107

**Showed.** A sample without any variant got `chrM 3106 GN>G`, which passed. That `N` only keeps the old numbering, and nobody has a base there.

**Found by.** A tester of `call`.

**Cause.** A mismatch at an `N` was no evidence, but a gap there was.

**Fix.** A deletion of nothing but `N` is not genotyped, and a site with no other allele gets no record in a gVCF (`Allele::deletes_only_unknown`).

**Test.** `to_lack_an_unknown_base_of_the_reference_is_no_variant`.

**Cost.** A true deletion of just such bases is not called.
