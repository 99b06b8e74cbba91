# `--caller bcftools` dropped improper pairs, and counted some mates twice

**Showed.** If a run's second reads had failed, the job said that the first were used as single reads, and called nothing. Overlapping mates named `NAME.1` and `NAME.2` counted twice.

**Found by.** An independent test of 0.2.0.

**Cause.** `mpileup` skips improper pairs by default, and finds overlaps by name.

**Fix.** It gets `-A`, and both mates get one name.

**Test.** `order::both_callers_use_reads_whose_mates_failed_and_count_numbered_mates_once`.

**Cost.** Its calls differ a little more from those of a plain bcftools pipeline.
