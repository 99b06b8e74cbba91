# The fence

## The problem

Users' jobs still exited 0 with half a file, or with lost lines. A task that staged a table by `[ -e f ] || make >f` was killed, and its retry read 500 rows of 1,000.
Four tasks that left their writing to the background lost all four files. Hosts that appended to one file on NFS lost each other's lines.

Each such report had brought a rule: a journal of tasks' changes, weights for what may have been undone, signs for files that were begun, a second stop at every call to see whether a file was read, `O_DSYNC` for parts of a file.
They all tried to infer what a task had meant from calls that two intentions make alike. The last of them, [the signs](bugs/commands/used-killed-attempt-leaves-half-a-file.md), took 650 lines and left seven kinds of case open.

## Options

| Option | Result |
| --- | --- |
| More rules | See above. 169 pages of bugs are about users' jobs. |
| [A folder for each attempt](tasks-files.md), and no fence, as in Hadoop and Nextflow | Right for those who use it. Everybody else goes on as before. |
| Landlock | In a prototype, `chmod` and `touch` got through, and seven of eleven ways to change a file lost the write and exited 0. It needs Linux 5.13, and cannot give a new folder to a worker that lives on. |
| An overlay, or rewriting paths | A file system of our own. Not tried. |
| **The tracer refuses the call, and fails the task** | It already stopped at nearly all these calls. Chosen. |

## What it decides

A call is judged by where its path really leads. The system's `realpath` would not do: it takes `/dev/fd/3` for the tracer's own, and fails for a link whose target the call is about to make. Either would have let a write through.

Most of the work was in not refusing needlessly. Each of these is an exception, and says why.

| Case | Ruling | Why |
| --- | --- | --- |
| An existing file, opened for reading and writing | `EROFS`, and no fault | SQLite always asks so, and then opens it for reading. If the task fails, the message names the file. |
| A call that would fail for want of rights | That error, and no fault | Programs probe folders so. |
| `chmod` or `fchown` to what is there | It is skipped, and succeeds | `chmod +x m.sh; ./m.sh` is common, and SQLite calls `fchown` as root. |
| A new name directly in `/tmp` or `/dev/shm` | It is the attempt's own | `multiprocessing` must make them. |
| Known caches | Allowed, and not compared | Going by `$HOME` failed at once, since commands set their own. So they go by their names. |
| A container's own mounts | Allowed | Runtimes mount and make folders without running a new program. So the mounts are read again before any refusal. |
| A trial that appends under `--host-path` | It gets a file in memory | Otherwise no job that keeps a log could try an excluded host. Any other change there ends the trial. |

**Names in `/tmp`.** To delete them with the attempt was simplest, but a task that keeps its results there would then lose them with status 0. To fail a task that leaves one would refuse every careless tool.
So they stay, and a note beside each keeps other attempts from it. The note is made first, so it outlives a kill of the tracer.

**The host's `$TMPDIR`.** A wrong guess: that nobody reads from it. Our own tests did, three times, since batch scripts stage files there, and one of them passed with its table missing.
A refusal would have left such unfinished jobs with no way to resume. To link all its entries in advance would fill the attempt's folder with a shared scratch folder's. So one name is linked when it is first looked for. A listing does not show it.

**The last process.** An attempt ends with it. Without a tracer, the end of an inherited copy of stderr shows that. The old rule for which stages of a pipeline to await went with this.

## Inherited descriptors

A batch script that runs `logstep stream ... 3>>log 4<table` handed both to every command. No call names their files, so a retried task wrote its lines twice, and tasks that read descriptor 4 each got another line. Both exited with 0.

| Option | Result |
| --- | --- |
| Refuse the launch | `exec 9>lock; flock 9` is common and harmless, and so is what MPI launchers leave open. |
| Close them | `echo x >&3; cat` then loses its line, and still succeeds. |
| Stop every `read` and `write` | That would cost each command's own pipes a stop too, unless each node built its own filter. Not built. |
| A file in memory in their place, as [Python's workers](python-one-driver.md) have | Its size shows a write, but nothing shows a read. |
| **A pipe that holds one byte** | Any other count shows a read or a write, by any program, also through `/dev/fd`. The thread that polls the command asks for it. Chosen. |

Bash opens the pipe itself, so the node need not fork to move descriptors. A job that inherits nothing pays one listing of `/proc/self/fd` for each node. Sockets, devices, pipes that are only written, and host paths stay as they are.

## The allocation's own folder

A test had once failed with `TMPDIR=/tmp` and a `$SLURM_TMPDIR` behind a link, and was taken for a missed edit. We ran 72 resumes: six layouts, three ways to use a table, two values of `$TMPDIR`, changed and not. None missed the edit.
But in the 18 unchanged ones where the folder or its link lay outside `/tmp`, the resume was refused needlessly, since the folder counted as shared. For `stream` it now counts as the host's own.
That was not enough, since a resume knew only its own allocation's folder. So each launch notes the planner's, and a file that has gone together with one of those is no change. The same refusal had hit any `$TMPDIR` outside `/tmp`.

That alone would have brought a wrong answer, and so showed one that was there: the listing of the host's `$TMPDIR` itself was never compared, so `cat $SLURM_TMPDIR/*.fq` missed a new file wherever the two variables are equal.
That rule dated from when tasks kept their own files there. Tasks now get [the listing that the job began with](bugs/commands/used-names-in-tmp.md), as for `/tmp`.

## What it has replaced

About 2,200 lines went: the journal of changes and its weights, the signs, the following of files that are open for an update, `O_DSYNC`, and the excuses in the table's one rule.
What is left of them reads [the tables of earlier releases](../crates/inputs/src/used/unfenced.rs), in 140 lines. The fence, with its notes and its resolver, has about 650.

## Not tried

R, pysam, Apptainer, bubblewrap, Lustre and RHEL's kernel. A descriptor that a server sends to a task is not fenced, like all else that a server does.
