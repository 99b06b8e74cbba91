# Workers each went through what the script had opened

**Showed.** With no fault, rows that tasks inserted through the script's SQLite connection were lost. Two workers read the same half of a `FortranFile` or a BAM file. Lines that they printed to a file opened with `"w+"` overwrote each other.

**Found by.** An independent test of the clients.

**Cause.** A fork has its own copy of each such object. Packages' readers were all taken to seek, and every readable descriptor got its own offset.

**Fix.** A call fails if it changes that database. A global `np.memmap` is read-only, like other arrays. Workers share the offset of `sys.stdout`.

At first, sequential readers were known by name, which missed `wave`'s. Now a worker hears each `seek` on a shared file, also within a package's object. A call fails if it reads before it seeks, and leaves the file at another place.
`zipfile` and `pyfaidx` seek first. pysam seeks in C, so it still goes by the methods that the code names.

The standard library's readers that seek to a place which they remember are watched by their own methods (`_readers`): `tarfile`'s `next`, and the `setpos` and `rewind` of `wave`, `aifc` and `sunau`.

**Outside the contract** is such a reader of an unknown class. The design review's verdict is that known kinds stay refused, and that this code is frozen. It is an object that a function changes, which only that worker sees, as in `multiprocessing`.
`tar.next()` is wrong there, and `next(m for m in tar if m.name == name)` is right. Yet both seek to the remembered place, read the same bytes, and leave the object the same. Only knowing the class tells them apart.

Two guards were built, which look at the integers in the objects that hold the file. Neither was kept.

| A call fails if | Catches | But |
| --- | --- | --- |
| It has moved the file, and changed one of them | A remembered offset, and a remembered record number | It refuses `tifffile`'s `pages[n]`, which only extends its index, and a reader with a `seek` of its own |
| It has sought to the value of one, and changed that | A remembered offset | It misses a record number behind a header. And it fails a call that uses the reader's own `seek` for the very next record |

Pillow, `pyfaidx`, `pyshp` and Biopython's `SeqIO.index` passed both. The readers that were caught were written for the trial. One that is an iterator is refused already.

**Test.** `test_what_the_script_has_opened_is_not_gone_through_by_each_worker` in `python/tests/test_everyday.py`, `test_but_each_task_may_go_to_its_own_place_there`, and the ordinary script "readers that seek, or go back". `test_nor_is_a_packages_reader_that_remembers_its_place` is expected to fail.

**Cost.** Tasks cannot fill temporary tables through the script's connection. A reader that skips its `seek` when it is in place already must be opened in the function.
