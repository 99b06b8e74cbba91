# `--overwrite` deletes the only CRAM

**Showed.** With the FASTQ gone, each of these deleted CRAMs and exited 0: a top-up in a later batch, a sheet that had lost rows, two swapped names, and a purge in the course of a run without `--cram`. A dropped sample of an unfinished job went too.

**Found by.** A review of the design, and an independent test of the operator's tools, at 96c0ee4b.

**Cause.** The guards went through the new sheet as the launch was planned. They saw nothing that it did not name with the same rows, and nothing that happened later.

**Fix.** It is now [the guard at the deletion](../../last-copy.md) that decides.

**Test.** All of `last_copy`, and `check/chores.py`.

**Cost.** Space, until the user removes the kept folder. A withdrawn patient stays in it until then, and each run says so.
