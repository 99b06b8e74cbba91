# A host without the reads' mount exited 0 over a stale output

**Closed** by [pinned sheets](../../pinned-sheets.md): rows whose files are gone are refused, and the test that was expected to fail now passes. The rest of this page is as it was before that.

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

**Open** for jobs that an earlier release has finished, as a review found. 0.2.0 left only digests of whole tables, which do not say where they differ, and 0.1.0 left none. So a host without the mount still takes their reads for archived, and exits 0.

One fix was built and taken back (e2b84c54). Unless its digest was on record, a host refused over any input that was gone, and asked for `--assume-unchanged` with the folder.
That refused a sound job whenever an unrelated mount differed. The same option also vouches for renamed samples, so a user who followed the advice could give one patient another's evidence.
And it failed `views::most_hosts_cannot_overwrite_a_job_that_one_with_other_mounts_finds_unchanged`.

`from_0_2_0::a_host_without_the_mount_of_the_reads_passes_no_stale_output` is expected to fail.
