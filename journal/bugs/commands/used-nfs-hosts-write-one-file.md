# On NFS, hosts that wrote one file lost each other's bytes

**Showed.** Tasks on two hosts each wrote their own part of one file, and appended a line to another. With status 0, 27 parts of 100 were lost, and 10 lines.

**Found by.** An independent test.

**Cause.** Linux's client widens a write to the whole page that it has cached, with old bytes for the other parts. And the protocol has no append: each client writes where it last saw the end.

**Fix.** [The fence](../../fence.md) refuses such writes, unless `--host-path` covers them. Each task writes a file of its own.

**Before that,** the tracer added `O_DSYNC` where a task opens a file on NFS to write in place. The client then sends just the bytes that were written.
That made SQLite twenty times slower, which takes locks anyway. So its files are left alone, and so is a new or empty file that is opened for reading too, since it may become one.

Lines that several hosts appended without a lock were still lost, as they are under any tool. The tracer would have to stop every `write` and hold a lock across it, and a host that paused just then would hold up all others.
A refusal of a file that several hosts have appended to was weighed, and not built. The tracer does not see locks, so it would also stop tasks that lock the file as the guide says, and every shared log.
The job's output is affected only if a later task reads such a file. A task that opens a new or empty file for both reading and writing may still undo others' parts. Tasks that `--host-path` lets fill one memory map lose parts likewise, since the kernel knows only which pages they have changed.

**Test.** `tasks_write_files` in `rig/file-systems/nfs.sh`, and `fence`.
