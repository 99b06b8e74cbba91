# `--mix-callers` kept 4d26361e's reading of gVCFs

**Showed.** A cohort of gVCFs and reads needs that option. With it, `--overwrite` read no gVCF again, and 56 false variants stayed.

**Found by.** An independent test, at d7890a5b.

**Cause.** One option accepted both other callers and other versions of the importer.

**Fix.** If the row names a gVCF, evidence that another version has made of it is passed over.

**Test.** `mix_callers_is_no_leave_to_keep_its_reading_of_gvcfs_that_the_sheet_names`, under `upgrades`.

**Cost.** After an upgrade such files are read once more, unless the sheet is pinned. An unfinished job that has reused such evidence needs `--overwrite`.
