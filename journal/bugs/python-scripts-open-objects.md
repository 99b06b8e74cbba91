# Workers each went through what the script had opened

**Showed.** With no fault, rows that tasks inserted through the script's SQLite connection were lost. Two workers read the same half of a `FortranFile` or a BAM file. Lines that they printed to a file opened with `"w+"` overwrote each other.

**Found by.** An independent test of the clients.

**Cause.** A fork has its own copy of each such object. Packages' readers were all taken to seek, and every readable descriptor got its own offset.

**Fix.** A call fails if it changes that database. A global `np.memmap` is read-only, like other arrays. Workers share the offset of `sys.stdout`.

At first, sequential readers were known by name, which missed `wave`'s. Now a worker hears each `seek` on a shared file, also within a package's object. A call fails if it reads before it seeks, and leaves the file at another place.
`zipfile` and `pyfaidx` seek first. pysam seeks in C, so it still goes by the methods that the code names.

The standard library's readers that seek to a place which they remember are watched by their own methods (`_readers`): `tarfile`'s `next`, and the `setpos` and `rewind` of `wave`, `aifc` and `sunau`.

**No fix is possible** for such a reader of an unknown class. It is an object that a function changes, which only that worker sees, as in `multiprocessing`.
`tar.next()` is wrong there, and `next(m for m in tar if m.name == name)` is right. Yet both seek to the remembered place, read the same bytes, and leave the object the same. Only knowing the class tells them apart.

**Test.** `test_what_the_script_has_opened_is_not_gone_through_by_each_worker` in `python/tests/test_everyday.py`, the two tests after it, and the ordinary script "readers that seek, or go back".

**Cost.** Tasks cannot fill temporary tables through the script's connection. A reader that skips its `seek` when it is in place already must be opened in the function.
