# `--overwrite` takes away files that the user keeps in the output

**Showed.** A file that was saved in the old output during the new run was moved into the state folder without a word. So were
hidden files, which `--serial` deleted.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** The output was checked only at the launch, and every hidden name passed.

**Fix.** It is checked again just before its rename, and only `.snakemake_timestamp` passes. `--serial` deletes by the list too.
Whatever stays in a grave is named.

**Test.** `publishing::a_file_that_is_put_in_the_old_output_during_the_run_stays_there`.

**Cost.** A job may be refused at its very end. Its rerun only publishes, unless it is `--serial`.
