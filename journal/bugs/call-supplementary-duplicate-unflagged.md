# A duplicate's supplementary record may lack the flag

**Showed.** If two copies of a molecule are split to different places, neither supplementary record is flagged. No call or figure of logstep's reads those records.

**Found by.** [Reasoning about the design](../libraries.md#flags-on-records-that-lie-elsewhere).

**Cause.** The record may lie on another chromosome than its primary one, and all regions are written at once, each in one pass.

**Open.** The primary's verdict could reach it only by one more shuffle before any CRAM is written, which has not been built. To tell molecules apart by their split would leave true duplicates unflagged.

**Test.** `order::a_duplicate_that_is_split_otherwise_than_its_better_copy_is_flagged_throughout` is expected to fail.

**Cost.** None.
