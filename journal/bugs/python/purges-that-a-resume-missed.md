# A resume missed a cut file, a killed attempt's file, or a purge of its own disk

**Showed.** A step wrote 60 rows into a host path. After each of these the resume reused it, and gave 20 to 50 rows with status 0.

**Found by.** An independent test.

**Cause.** The step's list said only whether a file had been left, and only for calls that had ended. With several hosts, local disks were passed over.

**Fix.** [The list has each file's size and machine, and what killed attempts have left](../../python-host-paths.md#a-purge).

**Test.** Three cases of `test_host_paths.py`, from `test_nor_over_a_file_that_has_been_cut_short`.

**Cost.** The lead reads the step's list once more as the step ends. A job of several hosts whose local cache has been purged on the first host now needs `assume_unchanged`, as a job of one host did.
