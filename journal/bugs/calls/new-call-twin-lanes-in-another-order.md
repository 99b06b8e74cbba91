# `--keep-duplicates` counts a lane twice if it comes again in another order

**Showed.** A sheet had a lane's FASTQ files and a sorted BAM of the same reads. The job ended well, with twice the depth.

**Found by.** A tester of `call`.

**Cause.** [Twins](new-call-file-listed-twice-through-link.md) were told by their first batch, which depends on the format, the order and the slicing.

**Fix.** Each task also sends the sum of a hash of each read's name and bases. The sample's reducer adds those up for each lane, and compares them (`campaign/twins.rs`).
Lanes that only share some reads are now found [by a sample of their names](../../copies-of-reads.md). Copies under other read names are not.

**Test.** `bam_input::a_lane_that_comes_again_in_another_format_and_order_never_counts_twice`.

**Cost.** Two hashes for each read, and a pair for each task where there was one for each lane. The reducer holds the paths of one sample's lanes.
