# A host without the reads' mount exited 0 over a stale output

**Showed.** A mix-up of reads was put right, and the finished `call` was run again on two hosts. One lacked the mount of the reads. It warned that they were gone, and exited 0. The VCF kept the wrong patient.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** Archived files and a missing mount look alike, and the first host to check exited on its own pass.

**Fix.** The hosts that plan a job leave their tables of mounts. An input that is gone where this host has another mount does not count as archived (`planning/mounts`), in a rerun, an `--overwrite` or a resume.
Such a host waits for a later round, in which another may pass the job. Under a launcher it also takes an earlier round of the same launch. Otherwise it refuses, and names the mount.

A failed automount shows in no such table. But an automounter has no files of its own, so a path that is absent, and that nothing else is mounted on the way to, does not count as archived either.

**Tried first.** A roll call, in which each host left its word. Nothing tells which run a word is of, so dates and counts of runs both took a stale one, and refused some prompt reruns. A single host had nobody to ask. It is removed.

**Test.** `reruns.rs` among the process tests. The automounter in it is only a line in the table of mounts.

**Cost.** With other mounts than the job's, the host that checks looks at each input once more. A host without the mount exits 1 if it is started by hand after all others have ended. After a file system is retired, reruns take `--assume-unchanged`.
On a machine with an automounter, it reads the receipts once more, and looks for about one file of each folder.

**Limit.** A job that 0.2.0 finished has only digests of whole tables. One that differs does not say where, and differs on any login node, so an empty mount point there is just like a folder that was archived. Such a host warns and exits 0, while one that sees a change refuses.
