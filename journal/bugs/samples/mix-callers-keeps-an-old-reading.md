# `--mix-callers` kept 4d26361e's reading of gVCFs

**Showed.** A cohort of gVCFs and reads needs that option. With it, `--overwrite` read no gVCF again, and 56 false variants stayed.

**Found by.** An independent test, at d7890a5b.

**Cause.** One option accepted both other callers and other versions of the importer.

**Fix.** If the row names a gVCF, evidence that another version has made of it is passed over.

**Test.** `mix_callers_is_no_leave_to_keep_its_reading_of_gvcfs_that_the_sheet_names`, under `upgrades`.

**Cost.** After an upgrade such files are read once more, unless the sheet is pinned.

## An unfinished job

**Showed.** That fix missed saved work, which kept the 56. And it barred a job that had reused such evidence, once one gVCF was archived: the others counted as new files.

**Fix.** A resume drops what another build has saved of a gVCF, or of evidence that is now passed over, if that same file is still there (`Job::would_read_again`). Such a file is not new. A sample whose gVCF is gone keeps its work, with the warning.

**Test.** `nor_does_a_resume_keep_that_reading`, and the three after it.

**Cost.** An unfinished job reads its gVCFs again after any change of the evidence's digest. A delivered folder is written once, so it [keeps the old reading](../open/old-results-that-overwrite-keeps.md).
