# Tasks' files

## The problem

Many tools write files and not lines, and tasks wrote those where they liked. A killed attempt then left half a file, a second attempt wrote over the first's, and `verify` knew of none.
[The fence](fence.md) forbids that, so tasks need a place whose files count if and only if the attempt does.

## Options

| Option | Result |
| --- | --- |
| The attempt renames its folder into the output | That is a second commit, beside the one that saves its pairs. A leader accepts attempts in memory, so the two could disagree after any loss. |
| The file stays where it is, and a pair names it | It would spare two copies. But nothing would redo a task whose file is damaged, and no manifest would know the file, so it needs its own clean-up. Not built. |
| **The bytes travel as pairs** | Saves, repairs, `--overwrite` and `undo` treat them like any others. Chosen. |

## How

- **The engine does it, and not each job.** `Job::map` never sees the pairs, and nor do the combiner and the reducer. So `stream`, Python and Rust jobs have it alike.
- **No key can be first or last,** since a job's keys are any bytes. So files have a range in the middle, and a call of the reducer ends its stint at either border of that. To filter them out of one long call was the first idea.
  But a command's call may be ended at a key that it has read long before, and the next call would then have made the same files again.
- **A range with only files runs no command.** `awk '... END { print key, sum }'` prints a line for no input, and `grep` fails.
- **A reducer's own files** become named outputs, by a link if they are large and [a copy would be no different](python-tables.md#touching-storage-once). The serial run copies all files, so it shares no code with the pairs.
- **The folder is made on first use,** by the tracer. At first it was made for every attempt. That cost each task five requests to shared storage, and a paused host's attempts failed once their empty folders had been swept.
- **A sweep removes a token first.** A node that is left out may only be paused, and may come back with its tasks. Its attempt removes the same token after it has read its files, so it never passes on what a sweep has left.
- **`$TMPDIR` is locked by its node.** The next node on that machine, and each host as it ends, deletes those whose lock is free.

Two tasks that use one name are found only by the reducer, and so after the whole map. A node could notice sooner, but the task would then succeed on the next host, and the first would look sick.

## Measured

On three cores of a machine whose load was about 100, in alternating runs. d638dbd3 is a release build, and the other has the profile of the tests, with its assertions. So the differences are upper bounds.

| Seconds | d638dbd3 | With folders and the fence |
| --- | --- | --- |
| 1,000 tasks of `cat` | 4.46, 3.95, 5.13 | 5.55, 4.51, 5.11 |
| The same, and each leaves a small file | | 5.59, 5.89, 6.95 |
| 40,000 looks at a file | 1.85, 1.20, 1.40 | 1.69, 1.56, 1.62 |

One file of 700 MiB took 6.7 and 5.9 s under `--memory 64MiB`, and no process held more than 45 MiB. To write it under `--host-path` and sync it took 2.5 and 1.8 s.
Beside the task's own writing, the engine wrote 2.7 times its size and read 3.7 times: it spills the pairs, parks their key, writes the file and reads it back.
