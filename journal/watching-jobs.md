# Watching users' jobs

This is the design of 0.2.0. Its rules for [last stages](marking-pipelines.md) and for [tasks' own changes](fence.md) have been replaced since.

## The problem

`stream` rewrote each command's text to catch failing stages, and searched that text and its scripts for the names of files and
variables. That took about 4,000 lines. Each patch bred another, and eleven pages of bugs stayed open. In 13 of 13 trials with a
name that was put together, a static program, or a variable that only a program reads, a resume mixed two versions. Four of seven
harmless changes were refused. No reading of text can tell what a program will open.

## Options

| Option | Result |
| --- | --- |
| A preloaded library that wraps `open` | [Tried before](bugs/commands/new-stream-resume-mixes-unnamed-data.md). It misses static programs and `env -i`, and sees no signal. |
| Seccomp's user notification | Under a 1 ms timer, `os.path.exists` denied an existing file 675 times in 100,000. It sees no deaths. |
| Declared inputs, as in Bazel or Nextflow | Closes nothing without a sandbox, which would refuse the guide's commands. Landlock misses `stat`. |
| **`ptrace`, with a seccomp filter** | A prototype in C mixed none of the 13, and cost less than the rewriting. Chosen. |

## The tracer

One thread traces each command, in the node. It needs no helper process, and a call that hangs on storage holds up one task.

- **The filter is injected.** A child can install it only between `fork` and `exec`, and a fork copies the page tables of a node with
  gigabytes. So bash is started by `posix_spawn`, waits for a line, and is made to call `seccomp` in place of its next system call. That also lets a
  watcher attach to a Python worker that is already running. It ties the tracer to x86-64 for now.
- **Stages are found by `dup2`.** The first fork of the shell to make a pipe its output is a stage, if that pipe gets a reader in the same way.
  Taking every such fork was wrong: in `{ grep x >&2 || true; } 2>&1 | cat`, `grep` is only redirected.
- **The last stage is left to bash,** by one ERR trap, since only bash knows whether `if` tests it. So `a | b && c; d` and `a | b & wait` ignore an error of `b`, as
  bash does, where the rewriting did not. A crash or a kill is still seen there.
- **SIGPIPE** is excused if the write that raised it was to one of the task's own pipes. At first [any pipe that nobody read](bugs/commands/new-stream-broken-socket-once-excused.md) would do.
- **A stage is awaited** after its shell has exited, since it may close its output before it fails. Awaiting all of them hung on `daemon | logger &`,
  so one whose partner is still running is not.
- **Containers.** A process with other mounts has its paths translated by `mountinfo`. The first design marked such a job as blind, and asked for an excuse at its resume.
  Now there is no such state: whatever hides from the tracer fails its attempt, and names `--unwatched`.
- **A file that is opened for reading and writing** was read, unless a `pwrite` is seen. Taking any change for the task's own would hide an edit of
  a SQLite table that every task has open. Stopping at every `write` would cost too much, so an unseen write counts as the task's own only if no attempt has left that file alone.
- **Opening for writing is not writing.** At first any such call made the path the job's own. Then `touch table; cat table` hid every later edit, and so did an `rmdir` that failed on a full folder.

## The table

The design put new entries in the log's records, by way of the leader. That needs the whole table in the leader's memory and in each
snapshot, and answers a node only a tick later. What was built keeps the contract with files of the nodes' own:

1. The first attempt to succeed writes its entries to a file that is created only if absent. Every node compares with that, and with its own
   earlier attempts. So 8,000 hosts that run the same script write one file, and read it once each.
2. Other entries go into the node's own file, which is synced before the node answers a save or a wave. Syncing after each batch of tasks was simpler,
   but a host whose writes hung then looked like a slow task, and was never excluded.
3. The leader compares all those files before it stages the output. It holds 8 bytes for each entry, and more only for paths that come twice.
4. A resume looks at each entry again, and writes the next launch's table. That launch takes only the work that was saved when it looked.

At first nothing tied saved work to those files. With one deleted or cut short, as in a copy of the state folder made while the job ran, a resume mixed two versions
with status 0. So the leader now lists their sizes before each commit, and the record names that list. A total in the record would not do, since one file's later growth hides another's loss.

What that gives up: two versions of a path that the first attempt did not use, and that no node has seen both of, are found only at the end.
And the table may have the entries of a few finished tasks that a kill has left unsaved, so an edit of a file that only those had read is refused needlessly.
If the odd host finishes the first attempt, its version is the job's, and the others are the ones that fail and name the path.

**A task's changes are written down before they are made.** Otherwise a cache that a killed attempt had made would look like an edit. A node reads others' changes
only when it meets a second version. [What each change has left](bugs/commands/new-stream-written-file-not-compared.md) is written down too. `__pycache__` is left out altogether: Python looks at the source in any case, and users delete that folder at will.

**Checksums.** Each node sums a file of up to 64 MiB when it first opens it, or 256 KiB if it only looks. Summing later, and only if the table lacked the stamp, would spare
storage at scale, but left a window in which an edit that kept the date was taken for the version that had been read.

## Shared files

| Real path | Why not |
| --- | --- |
| The original | A shared script without the `x` bit no longer ran, a stray write reached the user's file, and an edit stopped the job. |
| A copy in the host's `/tmp` | Built again before [the old page](bugs/commands/new-stream-shared-file-has-no-real-path.md) was reread: node runs another account's `/tmp/node_modules`. |
| A copy in the state folder, by its path | A wrong mount over the state folder hid it from commands, which a test of mounts caught. |
| **That copy, by the host's open file** | Chosen. The tracer refuses writes to it, even by root. |

## Without a tracer

`pipefail` was the plan for `--unwatched`. It overlooks `a | b; c`, and silently turns `if yes | grep -q y` false. Traps on DEBUG, RETURN, ERR and EXIT look at `PIPESTATUS` instead. They never change
what a command does, and caught 20 of the 39 failing commands of the tests. The rest are in `eval`, in the background, in `<(...)`, in subshells that hold nothing but a pipeline of subshells, or before `&&`.

## Measured

Release builds against 74314151, alternating, on three cores of a machine whose load was about 200. So only large differences mean anything.

| Seconds | 74314151 | Watched | `--unwatched` |
| --- | --- | --- | --- |
| 300 tasks of a pipeline of three | 4.12, 4.95, 5.10 | 2.70, 3.33, 3.24 | 4.10, 4.89, 4.37 |
| 10 tasks that start Python | 0.44, 0.47, 0.44 | 0.50, 0.48, 0.47 | 0.45, 0.46, 0.41 |
| One task that makes 100,000 `stat`s | 0.29, 0.30, 0.29 | 2.53, 2.30, 2.26 | 0.31, 0.36, 0.34 |

`bench/tiny-files --small` took 3.59 and 3.42 times as long as `cat | sort`, against 3.69 and 3.61. `bench/grouping --small` runs no command, and took 0.83 times as long (0.75 to 1.48).
Tiny tasks gain because a watched one need not wait 10 ms for a signal that its node may be about to get. 1,500 tasks that each read a file of their own left a table of 101 KB, in 7 files.

All 13 changes that matter are now refused, or in the case of a variable have no effect. Of the seven harmless ones, one is refused: a new file beside a Python script outside the working folder, whose folder
Python lists. Of 48 chosen commands, 45 are judged as a user would wish, where 36 were. The others are `a | false && b; c`, `crash || true`, and `yes | head` under the user's own `pipefail`.

[Python's page](python-scripts.md) has the trials under Slurm, Yama and Apptainer. Lustre, RHEL's kernels and setuid Apptainer have not been tried.
