# `logstep index` passed an edited reference, and a truncated one

**Showed.** A reference that was masked in place and kept its time kept its old index too. A BGZF file that ended after a whole
block was indexed as a shorter genome.

**Found by.** The review of large inputs, at bc4a6a6.

**Cause.** `index` trusted the stamp, and its gzip reader did not look for BGZF's end marker.

**Fix.** `index` always compares the digest, and reads the reference as FASTQ files are read.

**Test.** `an_edit_that_keeps_the_size_and_the_time_gets_a_new_index` and `a_bgzf_reference_without_its_end_is_refused`.

**Cost.** `index` reads the reference once even where it has nothing to do.
