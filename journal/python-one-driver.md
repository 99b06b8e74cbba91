# Pure steps and one driver

Code: `crates/jobs/python/src/script`, and `_lead`, `_guard`, `_saved` and `_task_files` in `python/logstep`. The contract is in [docs/python.md](../docs/python.md).
It replaces the design of [the files of a Python script](python-script-files.md), which d638dbd3 has.

## The problem
Python jobs still exited with 0 and a wrong file. A stress test of d638dbd3 got half a chunk after a crash, a total of 12 for 6 in a shelf, an emptied log, and files that a task's thread had cut short. Over a hundred pages of `bugs/` are about such cases, and each fix had added a rule.

They had one cause. A resume skipped steps *together with their effects on files*, and then tried to repair that. The watcher kept a history of what the script had needed, a ledger of what the job had changed, second names for what the script cleared, and copies for `undo`.
It even read the script's source, to guess whether `exists(path)` meant a cache. Two intentions leave the same calls, so no rule could settle that.

## What was chosen
**A step has no effects.** Tasks write only in their own folders, and their files are part of the step's result. To return a saved step then cannot change what a program means, provided that all it used is the same *at that moment*. So the comparison needs no ledger of excuses. A script that writes a new model before each round writes each again in a resume, and each step finds its own.

**A resume is the script run again,** and the oracle is plain Python, killed at the same point and run again (`test_against_plain_python.py`). The old oracle was one undisturbed run, which a script with effects cannot be held to.

**One guard stays,** from one list of the paths that the script has changed (`script/written`). It may not take up a file that an earlier launch wrote in place, until it has begun that anew. Plain Python would add the rows again, so the guard is not needed for the oracle, and its list is not synced.
Each entry has the version that the file had before. So a file that the user has put back passes, and so does a database that was opened for writing and only read.

**One driver.** Only a copy of the script that has changed nothing can be replaced without replaying effects.

| Who is the driver | Outcome |
| --- | --- |
| Always host 0, never replaced | Not built. A script that only computes would stop with that host, though all copies have done the same. |
| Whichever copy first changes a file or asks, by one exclusive create | Not built. A random host would be "first", and print. A slow copy could win, and write an old round's file under a running step. And until then every host would judge each saved step, and read its whole table of files. |
| **The lead, from the moment that any copy changes a file or asks** | Chosen. One record that is written once, the term's fate, says either that the lead drives, or that it is replaced. A follower that asks waits for one sign of the lead's life, and otherwise takes its place. |

So terms stay, but only for a lead that has had no effects. The restart of a successor's script has gone. To make a folder, to append through `logging`, and to read a SQLite database make no driver.

A driver that is given up leaves the launch with status 75. It stops too if it wakes. The next launch knocks at its door, and waits while it is only paused. If it is out of reach, the launch goes on, the old driver is stopped at its next call, and a file that it may have open gets a new inode.

## What the fence cannot see
| Case | Options | Chosen |
| --- | --- | --- |
| A descriptor that the worker inherits | Trace each write, or take every such file for a log | The watcher knows which open files the script has changed. In a worker each leads to a file in memory, and a call that writes there fails by name. `sys.stderr` and `logging`'s appends stay. |
| Two items of one task, or two keys of one reducer's call, use one name | Let the later win | Which keys share a call depends on the cluster. So once an item has asked for its folder or started a process, the next gets a subfolder, and a clash fails the call as they are merged. |
| A program that sleeps before it writes | Guess whether it is an idle server, as before | Any program but a pool's or a daemon fails the call after 10 s. |
| `$TMPDIR` | A new one for each call | joblib's and `multiprocessing`'s pools outlive a call and remember it. So it is the worker's, and a worker that leaves other files there is replaced. |
| `unwatched=True`, with a script that clears what saved tasks have written | Hear the script's changes through Python's audit hooks | HDF5 and NetCDF open files unheard. So such a job resumes only on the user's word. To begin again in silence would have made a job that is requeued for its time limit run for ever. |

`_left_open.py` stayed at first, since under `host_path` and `unwatched` a worker is still killed with its buffers. [A refusal](python-host-paths.md#files-that-a-call-leaves-open) has replaced it.

## Wrong guesses
- The first version put a file in memory in the place of every descriptor that could be written. SQLite opens its database so, and the script's connection then found no tables.
- A second launch joined the first one's series though that had lost its driver, since a paused script's watcher still answers at its door. Its followers then exited with 75.
- A file that was renamed away and begun anew was listed as having had nothing before, so to put it back did not end the refusal.

## What it costs
A script that moves its inputs away, renames last year's result aside, or takes the first free `runN` does in a resume what plain Python does: it finds no inputs, renames this year's result, or takes the next folder. d638dbd3 refused some of those, and got others wrong.
A cache that is written in place, and a file of settings that gets a new date stamp in each launch, now need `assume_unchanged`.

## Size
The module and its Rust side had 14,281 lines, and now have about 12,300. The watcher went from 5,229 to about 3,200, and `_questions`, `_known_jobs` and half of `_superseded` have gone.
The estimate had been lower. What it counted away, and what stays, is the lead's protocol with its doors, the comparison of inputs from step to step, and `_left_open`.

## Measured
On three cores of a machine with a load of 60 to 120, so these only show large differences. The new build is of the `dev` profile, and d638dbd3 of `release`.

| | d638dbd3 | Now |
| --- | --- | --- |
| A step of one task | 0.51 to 0.59 s | 0.53 to 0.62 s |
| 10,000 empty tasks, while each worker listed its own `$TMPDIR` under the tracer | 0.87 to 1.31 s | 2.3 to 3.5 s |
| The same, once its node did that | 1.0 to 1.6 s | 1.2, 1.5 and 2.8 s |
| 3,000 tasks with a file of 100 bytes each (one run) | | 13 to 15 s. To publish them took 20 s more, and 6.9 s with 16 threads |
| One file of 700 MB, with 256 MiB of memory (one run) | | 4.4 s, and 0.7 s to publish it |

Of 48 further generated scripts, 40 had a fault or a rerun. 28 of those left the files of plain Python, and 12 were refused. None differed.
