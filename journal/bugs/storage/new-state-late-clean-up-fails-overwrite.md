# The clean-up of a finished job failed the run that overwrote it

**Showed.** A job's output was in place, and its leader was still clearing up when `--overwrite` began. The new run
failed, since `runs` "has been removed". The old output stayed, and the same command finished the job.

**Found by.** The model checker.

**Cause.** Both use the same folders. The clean-up spares a later epoch's files, but removed a folder that had none yet. A look at the log before
each removal only narrowed the window.

**Fix.** A folder's marker is itself a folder, and a run that overwrites a finished job puts a *lease* in it: an empty file named after the next epoch. A clean-up deletes
the leases up to its own epoch, and then removes the marker and the folder only if they are empty. The file system decides that, however late it is asked. If
the removal comes before the lease, the new run makes the folder again. Readers still look for the marker alone, so none needs the lease's name.
Every other launch takes the lease `0`. Without it, a tester's purge of empty folders took the markers.

**Test.** `state_folder::a_slow_clean_up_leaves_the_folders_to_the_run_that_overwrites_its_job`, the two tests after it, and `a_purge_of_empty_folders_fails_no_job`.

**Cost.** Four empty files for each launch. They stay in the folders that do: those with listings, or with a grave. If it is given up before its first record, the empty folders stay until the job next finishes.
