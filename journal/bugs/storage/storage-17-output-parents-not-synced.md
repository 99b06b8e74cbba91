# Folders that the job makes above its output are not synced

**Showed.** With `--output a/b/out`, and `--state` elsewhere or `--serial`, the folder `a` was never synced.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** They were made with a plain `create_dir_all`.

**Fix.** They are made with `create_dir_durably`.

**Test.** `publishing::the_folders_that_are_made_above_the_output_are_synced`.

**Cost.** A sync for each folder above the output, once a launch.
