# An output that was restored from a backup could never be replaced

**Showed.** After an earlier output was put back, `Job(overwrite=True)` did all the work, and then failed in every launch with "Directory not empty".

**Found by.** A tester of the operator's chores.

**Cause.** An old output is renamed to a grave that is kept for good, so that a late host's rename fails. The grave was named for the output alone, and this one had a grave already.

**Fix.** It is named for the replacing run too. An output that is put back in the midst of its own replacement gets an error that says to move it.

**Test.** `test_an_output_that_has_been_restored_from_a_backup_is_replaced_again` in `python/tests/test_overwrite.py`.

**Cost.** None.
