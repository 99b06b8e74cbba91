# A repaired lane was refused if `--reuse` had its sample

**Showed.** A recalled lane was cut short, so its sample was aligned in part. With the lane mended, the resume said that the others were no longer inputs.

**Found by.** The author of another fix.

**Cause.** The evidence now took the place of all lanes, and that counted as a change.

**Fix.** A source with a bad task is done again if it turns to earlier work, and its files count as vanished only if they are gone.

**Test.** `superseded::a_lane_whose_repair_makes_its_sample_reusable_resumes`.

**Cost.** None.
