# A rerun is refused once a later step has folded SQLite's log into its database

**Showed.** Step 1 made databases in WAL mode, and kept its connections. Step 2 read and closed them. The unchanged rerun was refused for `res/0.db-wal`. 0.2.0 reused both steps.

**Found by.** An independent test of the fixes.

**Cause.** Not traced.

**Open.** No fix has been tried. No answer is wrong.

**Test.** The last of `python/tests/test_made_files.py`, which is expected to fail.

**Cost.** None.
