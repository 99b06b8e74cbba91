# On GlusterFS, `STATE/receipts` got two ids

**Showed.** Once. Each later launch failed with `ESTALE`.

**Found by.** A run on GlusterFS.

**Cause.** Hosts made that folder at once, each as it first saved.

**Fix.** The planner of a job of several hosts makes it, and for over 16 hosts its 256 subfolders too. The fault itself has not been seen again, with the fix or without.

**Test.** `starting::hosts_do_not_race_to_make_the_folder_of_receipts`.

**Cost.** Up to 257 empty folders.
