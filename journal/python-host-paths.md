# Steps that change host paths

`host_path` is the way out of the fence, and the fence's refusal offers it. [Five old scripts](old-scripts.md#wrong-again-with-host_path) that d638dbd3 had got right or refused gave wrong answers once they took it.
In four, a saved step was returned though the script or a later step had since cleared its files. In the fifth, a host that was leaving removed them under the others.

A step that changes a host path is no pure function, so it falls under the rule for `unwatched=True`: a saved step is never returned over files that have been cleared, or else the job does not resume.

| Option | Verdict |
| --- | --- |
| Only reword the advice | A note is no fix. The advice now names the risk that remains, a file written twice or by halves. |
| Such a job resumes only on the user's word, as an unwatched one does | The least code, and the first plan. But most host paths hold a log or a marker. Every such job would be refused after its first time limit, and with the word all five scripts would be wrong again. |
| Compare the files with what the tasks left | It would refuse a cache on each host's own disk, which a host path is also for. Several tasks may write one file, and a killed attempt leaves no record. |
| **List the paths that tasks change, and refuse if the job itself clears one** | Chosen. It compares no content, and takes about 250 lines. |

The fence tells the node of each change in a host path before it happens, and the node lists the path once for its step. The script's watcher adds a line there when the script empties, removes or moves such a file, in any launch.
As the lead comes to a step, it looks for such a line, and for a later step that has rewritten or removed one of those files. It then refuses, or with `overwrite=True` does the step again.
To clear tasks' files on shared storage is also a change that only the driver may make, which mends the fifth script.

A task may write through a descriptor that the script has opened, as with `logging`'s `filemode="w"`. No call names that file, so a worker that sees it grow opens it once, for the fence to see.

## By state, where calls cannot tell

That list went by calls, and missed what is done through an open file: `truncate`, a write at an offset, a memory map, a later step's `DELETE` in SQLite. It also missed the files in a folder that a task renames into place, and any file that the script had open for appending, which workers took for a log.
It was also too strict, and refused a later step that opened a file with `"r+"` only to read it.

| Option | Verdict |
| --- | --- |
| Trace more calls | A write through a memory map is no call, and to stop at each `write` would slow every script. |
| Compare all of the tasks' files at each resume | It would also notice a purge. But a host path "may differ between hosts and launches": that is its promise, and people remove logs and markers there. It would also read or look at every file, in every job. |
| **Note what a file holds as the job opens it for writing, and compare that** | Chosen. Calls say who is to blame, and the state says whether anything was lost. It costs nothing unless the job opens its own tasks' files again. |

The script and later steps now go by one rule, in `script/deeds.rs`, where there were three. A call that removes, replaces or empties a file clears it. Any other that could change it notes its size and a checksum, and the step holds only while the file still begins with those bytes.
The checksum is of the last 64 KiB for a process that only appends, and otherwise of the last 64 MiB. A larger file must then keep its date. A file that the script keeps open through a step is noted as that step ends.
If the name has another file by then, somebody else has put that there. The watcher writes down its findings as the script exits. The first version still compared them later, and so blamed the job for a log that was emptied by hand between launches. After a kill that still happens, since nothing tells the two apart.

The price is that a change to the tasks' SQLite database counts even if it only adds rows. Nothing in the file tells that from a `DELETE`.

## A purge

At first only the job's own deeds counted, for the reason in that table. But scratch space is purged by age, and a resume then returned the step, and added up what was left, with status 0.
Nothing tells a log that was removed on purpose from a result, so both are now refused, and `assume_unchanged` is the user's word. To refuse only if something later looks there would miss the files that are the job's product.

As each call ends, its node notes which of the paths that it has changed are there, and which it has taken away. The lead looks at those that some call has left and none has taken away: a lock or a draft is not missed.
That is one more line for each file, and one look at it in a resume. Several tasks may write one file, and nothing says which came last. So it counts as lost if it is gone, or shorter than any call has left it.
As the step ends, the lead also notes what only killed attempts have left, since a retry may have found that and done nothing.
Of the hosts' own disks, the lead looks at what tasks on its own machine have left. To refuse for the others would bar nearly every resume of a job with a local cache.

## What is not promised

- Others' edits there, short of cutting a file.
- The own disks of other machines than the lead's.
- A file that only a killed attempt has made, while its step is unfinished.
- What the tasks of d638dbd3 have written, since they left no list.
- The script's clearing is not stopped, so the refusal can come after the work is lost. To stop it would take the history of the script's files again.

## Files that a call leaves open

`_left_open.py` flushed those after each call, and searched for objects that would need closing. It was kept for host paths, where [rows were lost with the worker](bugs/python/new-python-file-left-open.md).
Now the rule of `logstep.out()` holds there too: a call that leaves a file open fails. That takes 20 lines for 165. It refuses a plain file or a lock that a worker keeps, which used to pass. Logs and SQLite's databases still do.

## Test

`python/tests/test_host_paths.py`. Each list costs one append for each path that a node changes.
