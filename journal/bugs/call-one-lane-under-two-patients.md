# One lane was taken for two patients, if its path was spelt in two ways

**Showed.** A sheet had `../reads/a_1.fq` for one patient, and its absolute path for another, who got 388 of the first one's variants. Only a warning of kinship hinted at it.

**Found by.** An independent test of 0.2.0.

**Cause.** Paths were made alike only below the sheet's folder.

**Fix.** Every path is compared as the way to it from the sheet's real folder (`sheet/overlap.rs`).

**Open.** A link to another patient's lane, or a copy of it, still shows only in the warnings of kinship and contamination. Each sample's files are listed apart, and rehearsals are made of such links on purpose.

**Test.** `a_path_is_the_same_from_above_the_sheet_or_from_the_top`. `known_issues::calls::a_link_to_another_patients_lane_is_named` is expected to fail.

**Cost.** One more look at the sheet's folder.
