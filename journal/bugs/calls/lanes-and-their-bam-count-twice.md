# Lanes and a BAM file of the same reads counted twice

**Showed.** Depth 16 for 8, and 355 false PASS calls for 1 in a megabase, with status 0. Beside one lane, a warning said that the copies were duplicates. Beside several there was none.

**Found by.** An independent test.

**Cause.** The search for twins compared only whole lanes and their openings, and took for granted that twins share a library. Nearly every BAM file has an `LB`.

**Fix.** Tasks send [a sample of their reads](../../copies-of-reads.md), each with its library. Copies in two libraries fail the sample, as all do under `--keep-duplicates`.

**Test.** `bam_input::nor_do_lanes_beside_one_file_of_them_all_whatever_its_library`, and those of `witnesses`.

**Cost.** At most 256 names for each task, and one for each 32 reads. The refusal comes only once the sample is aligned. Copies under other read names are still not found.
