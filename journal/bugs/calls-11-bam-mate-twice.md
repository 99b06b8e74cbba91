# A BAM with two primary records for a mate was not always refused

**Showed.** `samtools cat a.bam a.bam` was accepted, and every read counted twice.

**Cause.** Only the next record of the same name was looked at, so the order 1, 2, 1, 2 passed.

**Fix.** After a pair, any further mate of that name is refused.

**Test.** A case of `a_file_that_is_damaged_or_needs_another_reference_is_refused_by_name`.

**Cost.** None.
