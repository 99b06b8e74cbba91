# A repeat that had grown by about 30 bases was called too short

**Showed.** At 30x, 32 of 100 repeats of 45 to 69 bases that had grown by 27 to 39 were wrong. Most passed as 21 to 25 bases longer, with a `GQ` of 99.

**Found by** a tester of `call`.

**Cause.** A contig began 24 bases before the clip, inside the repeat. So no read could tell how much of the repeat it had, and its length was arbitrary.

**Fix.** It begins before the repeat (`haplotype/assembly.rs`). Now 4 of the 100 are wrong, against 7 for half that growth, and none at 300x.

**Test.** `a_repeat_that_has_grown_by_more_than_an_assemblys_first_bases_gets_its_true_length`.

**Cost.** A search of 800 bases for each base of the repeat, where reads are clipped in one.
