# `--reuse DIR` passed over a delivered folder that had lost its manifest

**Showed.** With the reads archived, an older batch won over the top-up, with half the reads and status 0.

**Found by.** An independent test of the operator's tools.

**Cause.** A folder without `evidence/manifest.json` was taken for none of logstep's.

**Fix.** One that has the name of a sample in the sheet, and a list of checksums or a folder of evidence, is refused by name.

**Test.** `recovery::a_delivered_folder_that_has_lost_its_manifest_is_not_passed_over`.

**Cost.** Two requests for each folder of a sample that has no manifest.
