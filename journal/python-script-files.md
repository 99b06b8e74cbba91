# The files of a Python script

This is about d638dbd3, which has the code. [Pure steps and one driver](python-one-driver.md) have replaced it.

## The problem
In 0.2.0 a script could exit 0 with emptied, doubled or missing files. There were two causes.

- A resume [skipped saved steps, and ran the script's code again](bugs/python/python-resume-spoils-files.md) on files that had moved on.
- [Other hosts' writes were pretended](bugs/python/python-other-hosts-spoil-files.md), which held only until a script read back, appended, removed or kept a file open.

## Other hosts
| Option | Outcome |
| --- | --- |
| Give each host a private view of its own writes | Not built. It is a file system in the tracer, and a late host would still read a later round's files. |
| Fail the job at another host's first change | Not built. It is sound, but breaks every script that saves a plot in each round. A file after the last step would need an exception. |
| **That script stops there, and stands by** | Chosen. One rule covers both. It exits as the lead does, or starts again to take the lead's place. |

The refused call gets `EINTR`, and a signal takes Python to a handler that never returns. So no `finally` runs, and no buffer is flushed. The signal goes to the first thread: the kernel passes over a thread that is stopped for its tracer.

A lead that has changed a file asks, with its next note, whether the others go on. The first answer holds for all. If they stand by, it runs its engine alone, since a launch that waits for its hosts, or needs a second host's word, would get neither.
That costs the other hosts' cores. The warning names the file, and the line to add.

Above the first `with` block, no watcher knows of other hosts, or of `host_path`. A host that has changed a shared file there fails the job as it arrives, before the first step.

A replaced lead may wake with a file open, and `write` is not traced. So whoever comes next puts a new file in the place of each that it empties, unless the earlier script is known to have ended.

## Resumes
| Option | Outcome |
| --- | --- |
| Stop when the script sees something else | Too late by itself: a merge empties its target before it lists the chunks. |
| Keep all that the job removes or rewrites, and put it back | Not built. Scripts remove chunks to make room. |
| Cut an appended file back to its old size | Not built. Other jobs may have added to it too. |
| **Record what the script needs, and check all of it at the `with`** | Chosen. |

A need is recorded before the next change, and is broken only by the job's own later change. Edits by others are still found as the step's inputs.
Three further rules hold while the script runs, for calls that the first launch never made: it may not clear a saved later step's files, use a file that only a later part of the job has made, or build on what this very part left in an earlier launch.
The last is `if not exists(table): write_header()`, followed by an append.

These do not count, since each refused everyday scripts:

- a package's look at a file that only the script writes, as pandas and `shutil.copy` take before they write;
- the listings of `shutil.rmtree` and `rm -r`, and those of the working folder that an import makes;
- new names in a folder in which the script has listed only inputs;
- a log that `logging` or loguru appends to, and the home's hidden folders.

`rm -f part*` does count. The shell's listing looks like that of `cat part*`.

## The comparison with plain Python
`python/tests/test_against_plain_python.py` generates scripts of three or four steps, strikes them on one host or three, and compares the whole folder with a plain run's.

It found three bugs in the first version of the guard:

- A second host's `rmdir` of an absent folder was let through, as bound to fail. The lead then made the folder, and the call removed it. Such a call now fails without reaching the kernel.
- Writes through a memory map were not among the changes of a step's tasks, so a new lead emptied the array.
- A new lead cleared the files of a step with nothing saved. The paused lead then woke, and saved that step's tasks. To a new lead, the last step now always counts as saved.

Of seeds 0 to 239, all 40 with no fault left a plain run's files. Of the other 200, 108 did, and 92 were refused. The generator favours what a resume cannot repeat, so that is no rate for real scripts.

| Refusal | Runs |
| --- | --- |
| The script appends to a file that it has not begun, or rewrites one that it has read | 50 |
| It would clear or make again what saved tasks have changed | 26 |
| It has read, listed or renamed tasks' files, which the job has since removed, rewritten or added to | 16 |
