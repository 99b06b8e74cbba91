# Joined CRAM files that store no read names are refused

**Showed.** `samtools cat` of two files with `lossy_names` was refused for "two primary records" of a name that logstep had made up.

**Found by.** A tester of `call`.

**Cause.** Names were made from the slice's counter of reads, which starts again in each joined file.

**Fix.** They are made from the slice's offset in the file. That at first hid a copy with another header from the check for twin lanes, which now hashes such reads' qualities in place of their names.

**Test.** `bam_input::joined_cram_files_that_store_no_names_keep_their_pairs_apart`, and `a_cram_file_without_names_that_comes_again_with_another_header_never_counts_twice`.

**Cost.** The names are no longer those that samtools makes up. A nameless file that is joined to itself is accepted, and its copies are duplicates.
