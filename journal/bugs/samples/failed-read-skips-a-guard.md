# A failed read could switch off two guards of a sample

**Showed.** By reading only. One error as the last plan was read skipped the check that its samples are the same people. One as the output's folder was listed hid the kept folders that show a lost lane.

**Found by.** A reading of every dropped error, after an independent test had shown [one such](../storage/failed-sync-delivers-a-folder-twice.md).

**Cause.** Both errors were taken for "there is none".

**Fix.** They are passed on. A lint lists each function of `output`, `state`, `planning` and `samples` that drops an error of the file system, with what that costs.

**Test.** `dropped_errors::only_the_listed_functions_drop_an_error_of_storage`. It reads text, and so misses a call that is made in another function. Neither of these two has a test of its own.

**Cost.** None.
