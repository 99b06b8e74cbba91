# Each new leader read every opening since the last phase

**Showed.** Only in the code. Nothing is saved while the output is checked and joined. After three hours of that with a loss every 5 s, a new leader would read 2,000 records of 8,000 hosts each, and be lost first.

**Found by.** A review.

**Cause.** Only phases have snapshots.

**Fix.** From the 32nd epoch on, a leader notes in `scratch/` which records at the log's end are mere openings, and the next leader of that launch skips them.

**Test.** `a_leader_does_not_read_the_openings_that_the_last_one_has`.

**Cost.** A few more requests for each such epoch.
