# A rerun is refused once a later step has folded SQLite's log into its database

**Showed.** Step 1 made databases in WAL mode, and kept its connections. Step 2 read and closed them. The unchanged rerun was refused for `res/0.db-wal`. 0.2.0 reused both steps.

**Found by.** An independent test of the fixes.

**Cause.** No log's removal is noted, since mere readers remove one too. So nothing explained why step 1's had gone.

**Fix.** A log may be gone if the job has written its database after that step, and the database is as the job has left it.

**Test.** The last of `python/tests/test_made_files.py`.

**Cost.** None.
