# A delivered folder outlasted a corrected X, and met `--keep-alignments` only after the work

**Showed.** After a `.roles` file and `--overwrite`, the delivered gVCFs of men kept a diploid X, with status 0. With `--keep-alignments` added, the folders were refused only once all was called again, and for "its reads".

**Found by.** An independent test, at 460e999b.

**Cause.** A folder's settings were a second list, which lacked both.

**Fix.** They are the job's own settings, less those that are named as the cohort's, and its evidence is held to [one key](../../one-key.md).

**Test.** `one_key::no_change_leaves_old_work_on_fastq_files_in_the_answer` and `nor_on_bam_files`.

**Cost.** A folder of an earlier release does not say which X and Y were chosen, so it is refused if a `.roles` file overrules those.
