# Failed writes

An attempt counted if its programs exited with 0. But freebayes ignores a full disk, and Python and bash never check the `close` of their stdout, which is where NFS and GlusterFS report one.
So [cut and empty files were published](bugs/commands/watch-failed-write-is-published.md). Few users can mend a caller, and the guide promises the same answer though storage fills up.

## The options

| Option | Result |
| --- | --- |
| Probe storage with small synced writes, or watch its free room | Misses an outage between two probes, a quota on one folder, and one full server of many. Each host would write all the time. Not built. |
| Keep a descriptor of each file, and `fsync` that at the end | Sees a failed write-back, but not a `write` that was refused at once, as on any local disk. FUSE tells only the first `close`. Not built. |
| Stop every write of every process | Sees all, but each block in each pipe would pay two stops. Not built. |
| **Stop the writes of a program once it has a file of the attempt's** | Chosen. |

## How it works

When a program opens one of the attempt's files for writing, or inherits one, the tracer has it install a second seccomp filter, which stops writes and closes. The tracer then looks at each result.
A filter cannot be removed, and children inherit it. So it names the addresses of the program's code, and lets go of the next program that the process runs. A standard output that is a pipe is left out.

- An error of room or of I/O fails the attempt. Programs provoke the other errors on purpose.
- A short write fails it unless a later one to that file is whole.
- Before any `close`, `exec` or exit, the tracer closes a copy of the descriptor, and so gets the error first.

The error reaches the engine as one of its own storage, so a full shared disk is waited out, and costs the task no try. One in the host's `$TMPDIR` counts against the host, and not against a sample.

## What it costs

Each such write takes two stops, so the cost goes by the number of writes, and not by their bytes. That came to about 30 µs each.
These are the seconds that a mapper's command took on 200 MB of lines, in three runs of each build. They had three cores of a machine whose load was twice its 32.

| Command | Before | After |
| --- | --- | --- |
| `awk 1 lines \| wc -l`, which writes no file | 0.58 to 0.62 | 0.63 to 0.70 |
| `gzip -1 <lines >FILE` | 1.94 to 1.95 | 1.85 to 2.05 |
| `cat lines \| cat >FILE` | 0.20 to 0.32 | 0.26 to 0.37 |
| `awk 1 lines >FILE`, in writes of 4 KiB | 0.45 to 0.59 | 1.79 to 2.21 |
| `sort -S 20M lines \| wc -l`, which spills in such writes | 2.65 to 2.71 | 5.47 to 5.91 |
| 50,000 times `echo >FILE`, on one descriptor | 0.27 to 0.30 | 1.78 to 1.95 |

So a program that does little but write through stdio's buffer is held to about 100 MB a second. `| cat >FILE` spares it that. seccomp cannot see a call's result, so no filter could stop only the writes that fail.

## What it does not see

Writes through a mapped file or asynchronous I/O, writes to a host path, and anything under `--unwatched`. A program that has filled a disk and carries on elsewhere fails all the same.
