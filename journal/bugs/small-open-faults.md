# Faults that were seen while others were mended

**Found by.** Independent tests of the fixes, and reviews by their authors.

**Open.** Each was seen once or twice, and could not be repeated, so none has a test.

| What happened | Cause, as far as it is known |
| --- | --- |
| A host that restarted just as an `--overwrite` ended was told that the job had changed | It checked 0.1 s after the rename, on a mount with a cache of 1 s |
| After a Python overwrite was abandoned, the old script exited 0, but `status` said "stopped" | Not traced |
| On GlusterFS, `STATE/receipts` got two ids, and launches failed with `ESTALE` | Hosts made it at once |
| BAM with deep spots under `--cram`, at 16 MiB a thread, passed the limit by 4 to 12 MiB | Not measured since deep spots spill |
| A full disk, or `ESTALE`, failed a launch while a changed command was being planned | Not traced |
