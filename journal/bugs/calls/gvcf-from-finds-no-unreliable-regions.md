# `--gvcf-from` found no unreliable regions in our own gVCFs

**Showed.** 56 differences of a missing paralogue passed, and none if the sheet named the same files.

**Found by.** An independent test.

**Cause.** The blocks got the windows, and no report of their depths.

**Fix.** `campaign/each/gvcf.rs` spools the depths, and sends them in the genome's order.

**Test.** `gvcf_input::our_own_gvcfs_tell_of_their_depths_through_gvcf_from_as_through_the_sheet`.

**Cost.** About 10 bytes a window in a spool, for our own gVCFs alone.
