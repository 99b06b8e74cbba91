# One usable base ended the check for placeholder qualities

**Showed.** 1,000 true pairs were joined to a run whose qualities were all 1. 229 of 315 planted variants were missed, at a reported depth of 31. A mate's file of placeholders passed too.

**Found by.** An independent test.

**Cause.** A task kept one best quality, for all its reads and both mates.

**Fix.** Each read is judged, so joined files, mates and read groups need no rules of their own. A task is refused if reads with no quality over 1 have a twentieth of its bases. A 2 may be a failed tile or mate, so that takes three quarters of a lane which is one task.

**Test.** `bam_input::placeholder_qualities_are_refused_though_some_reads_have_true_ones`.

**Cost.** A look at the first base of each read. Placeholders of 2 in a file of several slices still get only a warning.
