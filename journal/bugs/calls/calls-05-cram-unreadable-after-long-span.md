# One long read made a sample's CRAM unreadable

**Showed.** A read of ten exons aligned over 129,000 positions. The job exited 0, and samtools stopped at its container with an
MD5 mismatch.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** htslib was lent the reference only to 120,000 positions past the region, and zeros beyond. The caller dropped such
alignments, and the CRAM's writer took them.

**Fix.** The aligner gives no alignment over 32,768 positions, so the read is unmapped for the caller, the CRAM and its mate
alike. The writer fails if a read ever reaches past what was lent. In the same place, mates on two contigs or with one unmapped
are no longer flagged as a proper pair.

**Test.** `a_read_that_spans_a_great_stretch_comes_back_with_all_others` and `chimeric_mates_on_two_contigs_are_no_proper_pair`.

**Cost.** Such a read is stored as unmapped.
