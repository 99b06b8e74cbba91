# A new file in `/tmp` had `--overwrite` align all samples again

**Showed.** Only a command of `--each` had listed the folder, yet all saved tasks were discarded.

**Found by.** An independent test.

**Cause.** New names ruled out all the work, whoever had listed the folder.

**Fix.** If only reducers have, they start again with a new listing, as for any other file of theirs.

**Test.** `each::nor_does_such_a_file_have_overwrite_align_an_unfinished_jobs_samples_again`.

**Cost.** None.
