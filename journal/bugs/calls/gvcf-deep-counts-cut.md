# A deep gVCF lost its allele balance

**Showed.** `AD` 140000,70000 came out as 65535,65535.

**Found by.** An independent test.

**Cause.** Each count was cut to 16 bits by itself.

**Fix.** A record keeps up to four million reads, and beyond that its counts are scaled together.

**Test.** `gvcf_input::a_deep_amplicon_keeps_its_counts_or_else_their_shares`.

**Cost.** None. `PL` still stops at 65,535.
