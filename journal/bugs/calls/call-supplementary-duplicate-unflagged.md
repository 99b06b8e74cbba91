# A duplicate's supplementary record lacked the flag

**Showed.** If two copies of a molecule were split to different places, one pair was flagged, and neither supplementary record. In 2,000 simulated junctions, with 0.5% of bases misread,
10 of 8,344 supplementary records of duplicates lacked the flag. No call or figure of logstep's reads those records.

**Found by.** [Reasoning about the design](../../libraries.md#flags-on-records-that-lie-elsewhere).

**Cause.** One pair was judged by two rules. Its primary records lost to any pair with their ends. Its supplementary record, which may lie on another chromosome, lost only to one that was split to the same place.

**Fix.** All records go by the second rule: a split pair is a duplicate only of one that has its ends and all its junctions (`cram/junctions.rs`). Such a rival has a record beside each of its own.
The bids of split pairs are sent ahead and kept apart, so a deep pile at either place no longer parts the verdicts. [The journal](../../libraries.md#flags-on-records-that-lie-elsewhere) has the designs that lost.

**Test.** `order::all_records_of_a_pair_have_one_flag_however_its_copies_are_split_and_misread`, `order::a_pair_is_a_duplicate_only_of_one_that_is_split_wherever_it_is`,
`order::a_duplicate_is_flagged_in_a_deep_pile_that_it_is_split_into`, and `cram_round_trip`, which holds every flag against the rule.

**Cost.** Two pairs with the same ends and different junctions both stay unflagged, where Picard would flag one. `DP` still counts one. Either they are different molecules, or a misread base has moved a clip to another copy of a repeat,
as in the ten cases above.
