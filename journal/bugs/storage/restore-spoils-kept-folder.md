# After a restore, `--overwrite` renamed its VCF over that of a kept release

**Showed.** An output and its state were restored from a backup, and overwritten again. A folder that an earlier `--overwrite` had kept got another cohort's VCF, and the rest of that cohort stayed in the state folder.

**Found by.** An independent test of the operator's tools.

**Cause.** Kept folders were named by log and epoch, and epochs come again after a restore. Any folder of that name passed for a move that was cut short.

**Fix.** The name also has the checksum of the folder's list, and one that is whole is never moved into (`output/replaced.rs`).

**Test.** `last_copy::kept_folders_stay_whole_when_a_restored_job_is_overwritten_again`.

**Cost.** None.
