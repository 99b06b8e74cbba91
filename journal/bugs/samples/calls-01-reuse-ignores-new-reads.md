# `--reuse` ignored new and changed reads

**Showed.** A sample's lanes were called and deleted, and new ones arrived under the same pattern. The job exited 0 with the old
evidence. So it did if a new lane lacked its mate, or one file was gone and another had changed.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** Any error of listing was read as "no lanes", and fewer lanes than before as "some were deleted". The evidence had only
a sum over the lanes, so the files that were left could not be checked.

**Fix.** The evidence keeps an inventory, with a mark for each file. It is reused only if it has every file that is there, and
only "not found" counts as gone. If some files are new and others gone, the job refuses (`archive/choice.rs`). A file
is known by its path from the pattern's first wildcard, or from where its sample's patterns part, however they are spelt, since each run's folder may have the same names in it.

**Test.** `no_file_that_is_there_is_ignored_whatever_else_is_gone` and
`a_new_run_whose_files_have_the_old_names_does_not_pass_for_the_whole_sample`, and `a_new_file_of_one_row_does_not_pass_for_a_lost_one_of_another`.

**Cost.** 16 bytes a file in the evidence, which are read only if the sum differs. The evidence's format goes from 1 to 2, so
older outputs are refused by `--reuse`.
