# A file whose write had failed was published

**Found by** an independent test.

**Showed.** Storage was full for 0.3 s. freebayes wrote no more and exited with 0, and the output had 134 of 888 records. GlusterFS and NFS gave the error only to `close`, which neither Python nor bash checks for stdout, and `verify` passed an empty file.
A tool that did report a full disk used up its four tries in two seconds, and failed the job.

**Cause.** An attempt was judged by its statuses alone, and every status counted as the command's own fault.

**Fix.** The watcher [sees how each write to the attempt's files ends](../../failed-writes.md). A failed one fails the attempt with storage's error, so the engine waits as it does for its own writes.

**Tests.** `failed_writes`, and `test_a_write_that_fails_fails_its_task_though_the_function_goes_on`.

**Cost.** Two stops for each such write. The page above has the times.
