# A duplicate's supplementary record may lack the flag

**Showed.** If two copies of a molecule are split to different places, neither supplementary record is flagged. No call or figure of logstep's reads those records.

**Found by.** [Reasoning about the design](../libraries.md#flags-on-records-that-lie-elsewhere).

**Cause.** The record may lie on another chromosome than its primary one, and all regions are written at once, each in one pass. So it is judged by the copies that it meets there.
Most often they parted because the clip fits several places equally, and the read's name chose among them.

**Fix,** in part. The place at which the molecule starts now chooses (`align/splits.rs`). We simulated 2,000 junctions on chromosome 20, with a quarter of the molecules read twice and 0.5% of bases misread.
Of 8,344 supplementary records of duplicates, 60 lacked the flag, and now 10 do. Nine of those have a mapping quality of 0. No record is flagged wrongly.

**Open.** Copies still part if a misread base makes another place the best. The region that gets one of them receives exactly what it would if the other did not exist, so no rule can flag it within one shuffle.
These ways out each do more harm:

- To tell molecules apart by their splits would leave those pairs' primary records unflagged too. The flags would then disagree with `DP`, and with Picard.
  That was built, in the commit "cram: try a duplicate that must be split as its better copy is". A pair lost only to one that had all its junctions, and all records of a pair then had one flag.
  But in the deep, chimeric sample of `cram_round_trip`, 109 of 17,140 molecules kept two or three unflagged pairs. A caller of structural variants then counts a whole pair twice, and not just one record.
- To send encoded containers through the second shuffle, and set their flags there, would write and read every CRAM file once more.
- To pass verdicts between reducers in scratch files would make the file depend on something that no task can make again.
- To wait for the primary's verdict, no region could be written before all had been judged. Every read of the campaign would be shuffled and saved a second time.

What would do is a way for the second stage to change a few bytes of an appended file, with its checksum. A container's flags would be stored uncompressed, and only split pairs' verdicts would be shuffled. The engine has none.

**Test.** `order::duplicates_that_are_split_into_a_repeat_are_flagged_throughout`. `order::a_duplicate_that_is_split_otherwise_than_its_better_copy_is_flagged_throughout` is expected to fail.

**Cost.** None.
