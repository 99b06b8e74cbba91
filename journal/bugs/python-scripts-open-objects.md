# Workers each went through what the script had opened

**Showed.** With no fault, rows that tasks inserted through the script's SQLite connection were lost. Two workers read the same half of a `FortranFile` or a BAM file. Lines that they printed to a file opened with `"w+"` overwrote each other.

**Found by.** An independent test of the clients.

**Cause.** A fork has its own copy of each such object. Packages' readers were all taken to seek, and every readable descriptor got its own offset.

**Fix.** A call fails if it changes that database, or moves one of those readers in code that never seeks. A global `np.memmap` is read-only, like other arrays. Workers share the offset of `sys.stdout`.

**Open.** Other packages' sequential readers, such as `wave`'s, are still taken to seek. Their files' positions move just as those of indexed readers do, so to fail all would refuse `zipfile` and `pyfaidx`.

**Test.** `test_what_the_script_has_opened_is_not_gone_through_by_each_worker` in `python/tests/test_everyday.py`, whose last case is expected to fail, and the test after it.

**Cost.** Tasks cannot fill temporary tables through the script's connection.
