# A BAM with two primary records for a mate is not always refused

**Showed.** `samtools cat a.bam a.bam` was accepted, and every read counted twice.

**Cause.** Only the next record of the same name was looked at, so the order 1, 2, 1, 2 passed. And the slices of a large file
compared only their strays.

**Open.** Mostly mended: after a pair, any further mate of that name is refused, and one pair in 1,024, chosen by its name, goes
with the strays, where those of all slices meet. So a file in which ten thousand pairs come twice is all but surely refused. A few
whole pairs that come again in another slice still pass, and are marked as duplicates. To find those, every name would have to
cross the state folder: about 180 GB for a genome of 1 TB.

**Test.** Two cases of `a_file_that_is_damaged_or_needs_another_reference_is_refused_by_name`. What is left:
`one_pair_that_comes_again_in_another_slice_is_refused`, which is expected to fail.

**Cost.** A thousandth of a sliced file's reads go through the state folder.
