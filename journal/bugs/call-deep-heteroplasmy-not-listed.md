# Heteroplasmy of 2% to 3% was not always listed

**Showed.** At 3,000x, 31 of 166 such alleles had no record.

**Found by.** An independent test of 0.2.0.

**Cause.** The rule saw only the 250 reads that thinning left.

**Fix.** The mitochondrion is thinned to 5,000, and from 4,000 the threshold is 1.25%. A count before thinning would have listed alleles that no kept read shows.

**Test.** `mitochondrion::every_allele_in_a_thirtieth_of_a_deep_pile_has_a_record`.

**Cost.** Up to 80 million more bases are weighed for a sample, or a thousandth of a 30x genome's.
