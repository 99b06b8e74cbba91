# Files that were joined from discarded work took up space until the next assembly

**Showed.** A job was killed while it assembled its output, and run again with another mapper and `--overwrite`. The old `out/*.joined`, which may be as large as the output, stayed while all the work was done again.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** [They are kept for later epochs](large-outputs-02-assembly-restarts-from-zero.md), and only an assembly looked whether they were still of use.

**Fix.** An epoch's sweep deletes them if no part and no appended file is saved. If some are, most of the joined files may yet be used, and the assembly deletes the others.

**Test.** `the_files_that_were_joined_from_discarded_work_are_deleted_before_the_next_assembly`.

**Cost.** None.
