# A BAM with two primary records for a mate is not always refused

**Showed.** `samtools cat a.bam a.bam` was accepted, and every read counted twice.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** Only the next record of the same name was looked at, so the order 1, 2, 1, 2 passed. And the slices of a large file
compared only their strays.

**Fix.** After a pair, any further mate of that name is refused. And each pair that a slice has whole leaves a hash of its name,
of 96 bits, with the strays, where those of all slices meet. So one pair that comes twice is refused, wherever its copies lie.

**Test.** `one_pair_that_comes_again_in_another_slice_is_refused`, and three cases of
`a_file_that_is_damaged_or_needs_another_reference_is_refused_by_name`.

**Cost.** For each pair of a sliced file, 16 bytes go through the state folder and are sorted again: about 50 GB for a genome of 300x.
That is as much as if one pair in forty were a stray. FASTQ files cost nothing.
