# One lane was taken for two patients, if its path was spelt in two ways

**Showed.** A sheet had `../reads/a_1.fq` for one patient, and its absolute path for another, who got 388 of the first one's variants. Only a warning of kinship hinted at it.

**Found by.** An independent test of 0.2.0.

**Cause.** Paths were made alike only below the sheet's folder.

**Fix.** Every path is compared as the way to it from the sheet's real folder (`sheet/overlap.rs`).

A link or a copy has another path. So each sample sends the checksums of its files to the last stage, where equal ones meet (`campaign/joint/shared_lanes`).
If the very file is mixed with other reads of another patient, the job is refused. A copy, or a whole sample under a second name, is named in a warning, since rehearsals and trial mixtures are made so on purpose.

**Test.** `a_path_is_the_same_from_above_the_sheet_or_from_the_top`. `choice_of_evidence::a_link_to_another_patients_lane_is_named`, and the test after it.

**Cost.** One more look at the sheet's folder. A pair of about 100 bytes for each file, or 2 GB for ten million lanes. The refusal comes at the job's end, when the sample may have been delivered. `--overwrite` then aligns only that sample again.
