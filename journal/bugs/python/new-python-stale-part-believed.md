# A saved step's part from another run was believed

**Showed.** A part was purged, and put back from the backup of an earlier run. It had the same size, and the next step gave 7 for 13, with status 0.

**Found by.** A tester of the operator's chores.

**Cause.** Each record was checked against its own CRC alone, which any run's records pass.

**Fix.** `index.json` has the sum of each task's CRCs. A task's records are all checked before any is used, and a wrong sum is damage like any other.

**Test.** `test_a_sound_part_of_another_run_is_damage` in `python/tests/test_faults.py`.

**Cost.** `index.json` has a second number for each task. Outputs without it are still read, unchecked.
