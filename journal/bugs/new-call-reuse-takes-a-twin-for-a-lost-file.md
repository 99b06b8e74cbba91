# Under `--reuse`, a new file can pass for a lost one of its name, size and date

**Showed.** `run1/L1.fq` was called and deleted. `run2/L1.fq` came with other reads, and the same size and date to the nanosecond. `--reuse` took the
old evidence, and ignored it.

**Cause.** The evidence knows a file by its name, size and date, so that files may move.

**Open.** No fix has been built. To a listing, this and `mv run1 run2` are the same. Comparing the folders too would refuse evidence that has been
reused under other rows before, since its inventory has the first rows' folders. A checksum of each file's excerpts in its mark (`sheet/origin.rs`) would tell them apart.

**Test.** `known_issues::reuse`, which is expected to fail.

**Cost.** None.
