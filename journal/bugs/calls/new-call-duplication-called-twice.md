# A deep duplication was called at twice its length, or not at all

**Showed.** At 300x, 9 of 200 heterozygous duplications of 45 to 85 bases whose copies differ by a base. At 30x, 2.

**Found by** a tester of `call`.

**Cause.** Two spellings of one duplication were joined into a candidate with two further copies. It fits nearly the same reads. But it was not known for a
duplication, so only the true haplotype paid for the further reads that it predicts. That price grows with the depth.

**Fix.** An insertion of several copies pays for all of them (`haplotype/duplication.rs`). None of the 200 is missed at 300x.

**Test.** `a_deep_duplication_whose_copies_differ_is_not_called_at_twice_its_length`.

**Cost.** None.
