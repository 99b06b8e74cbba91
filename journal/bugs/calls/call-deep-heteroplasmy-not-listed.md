# Heteroplasmy of 2% to 3% was not always listed

**Showed.** At 3,000x, 31 of 166 such alleles had no record.

**Found by.** An independent test of 0.2.0.

**Cause.** The rule saw only the 250 reads that thinning left.

**Fix.** The mitochondrion is thinned to 5,000, and from 4,000 the threshold is 1.25%. A count before thinning would have listed alleles that no kept read shows.
The deeper pile at first broke two things. Assembly took only the first 600 reads, and lost long insertions: it now takes an even sample. Likelihoods overflowed their 16 bits, and are now scaled to fit. Squeezing only the large ones made true calls fail `LowQD`.
An independent test found insertions of 20 bases unlisted at 2.9%. Many of their reads have no gap, so a gap is now weighed from half the threshold.

**Test.** `mitochondrion::every_allele_in_a_thirtieth_of_a_deep_pile_has_a_record`, and `in_a_deep_pile_long_insertions_are_assembled_and_a_narrow_majority_decides`.

**Cost.** Up to 80 million more bases are weighed for a sample, or a thousandth of a 30x genome's. A mitochondrion at 8,000x with 24 indels took 8 s of CPU, for 2.6.
