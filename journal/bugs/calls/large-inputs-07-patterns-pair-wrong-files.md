# Patterns paired the wrong files if an R1 and an R2 were both missing

**Showed.** With lane 03's R2 and lane 09's R1 missing, six R1 files were paired with the next lane's R2, and the job exited 0.

**Found by.** The review of large inputs, at bc4a6a6.

**Cause.** Two sorted lists were zipped, and their names were looked at only if their lengths differed.

**Fix.** Files are paired by the text that the wildcards match (`sheet/mates.rs`). Where the wildcards take in the mate's mark
too, as in `forward/*` and `reverse/*`, all pairs must differ in the same way. Where the patterns have the mark, that way may not be
a number, or one lane's R1 would go with another's R2. Trim Galore's second mark, `val_2`, is passed over, also where the pattern has taken the `_` before it.

**Test.** `mates_are_paired_by_name_however_they_sort_and_wherever_their_mark_is`, `trimmed_mates_are_paired_and_two_lanes_are_not`, and two cases of
`each_mistake_is_refused_with_its_line_and_column`.

**Cost.** Mates whose names have nothing in common need a row each.
