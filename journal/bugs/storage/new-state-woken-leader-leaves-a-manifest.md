# A leader that wakes as the job ends may leave a manifest

**Showed.** Once in 346 jobs under faults, a finished state folder still held `manifests/1/1-1.manifest`. The output was right.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A leader writes its manifest before the record that names it, and only that record tells it that it has been replaced.
A clean-up misses a manifest that is made after it has listed the folder.

**Fix.** A fenced leader [deletes its manifest](../launch/mounts-11-sealed-folder-deleted.md), but may be ended first. So the last clean-up goes through a folder
again, up to three times in all, if it does not stay empty. Once the folder itself is gone, no late process makes it again.

**Test.** `state_folder::a_manifest_that_is_made_during_the_last_clean_up_is_deleted`.

**Cost.** None, unless there is such a file.
