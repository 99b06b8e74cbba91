# `--reuse` took a cut gVCF that a run from scratch refuses

**Showed.** A plain file that stops before Y passed as `XX`. With the sex corrected, its evidence was reused, and the man had no Y.

**Found by.** An independent test, at 460e999b.

**Cause.** The check of its end depends on the sex, and ran only in the task that read it.

**Fix.** The evidence records the sexes for which the file would be cut short, as part of [one key](../../one-key.md). Saved work is held to that as its sample is finished.

**Test.** `one_key::a_plain_gvcf_that_stops_before_y_is_refused_everywhere_once_it_is_a_mans`.

**Cost.** None.
