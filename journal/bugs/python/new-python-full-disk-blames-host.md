# A Python task that met a full shared disk got its host excluded

**Showed.** "tasks fail there, and succeed on other hosts", of a sound host, after `OSError` 28.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A worker's error reached the engine as mere text.

**Fix.** A worker says so if the error is a quota's, or if the state folder's disk is 99% full. The node passes that on
as `FullDisk`, which counts against no host.

**Test.** `test_a_full_shared_disk_is_not_held_against_the_host_that_meets_it` in `python/tests/test_faults.py`.

**Cost.** One more kind of frame from a worker.
