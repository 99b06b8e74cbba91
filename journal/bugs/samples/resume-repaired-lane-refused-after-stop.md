# A repaired lane was refused after a stop or a kill

**Showed.** A job with `--keep-going` gave up a damaged gzip lane, and was then stopped at its time limit. After the repair, the same command said that the job had changed.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** Only the record of a failure named the bad tasks, and any later phase hid it.

**Fix.** Each leader keeps a note of them in the scratch folder, from the first attempt that finds damage (`state/bad_tasks`). A task's input may be repaired for as long as the task is not saved.

**Test.** `large_files::no_slice_of_a_damaged_file_survives_a_repair_that_keeps_its_size_and_time`.

**Cost.** One small synced file whenever the bad tasks change.
