# What a Python job uses, and which script may write

Code: `crates/cli/src/command/python_script`, `crates/jobs/python/src/watch.rs`, and `_watcher`, `_lead`, `_saved`, `_frozen`, `_restart`, `_descriptors` and `_script_inputs` in `python/logstep`.
The contract is in [docs/python.md](../docs/python.md#what-must-stay-the-same).

## The problem
Version 0.1.0 guessed. Audit hooks told what Python opened, regular expressions what a command might open, and dates who had written a file. Every host's script wrote what it liked, and
workers waited for a file to look right. That was 3,000 lines in 13 modules, and a dozen pages of wrong answers in [bugs/](bugs/README.md) said "no fix is possible". They were right, for what Python can see.

Now each node watches its workers with the watcher that `stream` uses, and the engine keeps one table of paths for each step. What is left to decide is the script.

## Watching the script
| Option | Outcome |
| --- | --- |
| Do not. Fail a step if one of its files has a later change time than the step's start | Not built. A late host can write an old round's file just before that start, and all tasks then agree on the wrong version. |
| Landlock, or a read-only mount, for all scripts but one | Not built. RHEL 8 lacks the first, many sites forbid the second, and workers would inherit either. |
| Stop at every system call, with no filter | Not built. It can be undone, so the engine could stay the script's child. But each `read` would cost two stops, and it would be a second tracer. |
| Start the script again under the watcher | Added later, where the script has done nothing but import. Only then is it safe. |
| **Attach at `import logstep`, with the same filter** | Chosen. The script keeps its process, its streams and its exit status. |

A filter is inherited for good. So the watcher, `logstep python-script`, starts the engine on the script's behalf, and a new worker is released to be attached by its node. One tracer for all
of a host's workers would have put their `stat`s on a file server in one queue.

A filter also costs setuid programs their rights, and `unwatched=True` comes too late to prevent that. So the watch is put off until the `Job` if the user's loaded code or the arguments have that word, or if that code has no `Job`.
That is a guess, but a wrong one fails loudly, or makes a resume need the user's word. A notebook on one host is never filtered.

## One writer
The first design gave every other script `EROFS`. But the guide had said that every host writes whatever the script writes, so a script that saves a plot in each round would have lost all hosts but one.
In 0.2.0 such a call was pretended, which lost data. Now that script [stands by](python-script-files.md).
A file that is opened for reading and writing does get `EROFS`. SQLite then opens it for reading.

**Every step waits for the lead's note,** whether or not the script has asked `is_first_host`. Only the lead knows that the files are those of this round, so only it can say whether a saved step holds.
It costs a wait of 10 s, once, when the lead's host is lost without a word. Before a verdict discards work, each host compares for itself.

**A new lead starts its script again only if it has ever been told that it is not the first.** We first meant to make the question wait, and answer yes to the successor. But a script may keep the answer.

**The notes are on shared storage,** since the scripts have no connections between steps. The lead writes four small files a second. A script that waits reads at most eight.

Above the first `with` block the state folder is unknown, so a host that writes there is found only as it reaches the block. The note has the versions of what the lead has written for the step, and a task that finds another fails.

The terms also replace the lock by which `overwrite=True` knew of a running script. A script that shows life, or answers a knock, refuses another. One that is out of reach is replaced, and fails when it wakes.

## Steps that rewrite each other's files
The engine would refuse a finished step whose file has changed, but a loop that rewrites its model changes one in each round. So the lead keeps a ledger of what the job has left at each path, and when.
A path that differs is excused only if it is still as a later step, or the script after the step, has left it. A step that runs again voids what came after it.

The engine holds a task's file to being there, and no shorter. That misses an array of zeros that the script makes anew. The script's watcher sees that write, so the step has then changed.

## The environment and the arguments
At first the script kept its own environment, since the state folder is only known at the `Job`. Only the variables that its code named were compared, and only the arguments that spelt no option's value.
Both guesses [mixed two versions](bugs/python/new-python-resume-mixes-what-the-script-makes.md).

| For variables | Outcome |
| --- | --- |
| Note what is read from `os.environ` | 0.1.0 did that for functions. It cannot see `getenv` in C. |
| Refuse any difference | Sound, but a new login or another `module load` would refuse every resume. |
| Find the state folder at the import, by a note in the home folder | Not built. Nothing ties a script to one job, and the other hosts of a first launch have no note. |
| **Start again at the first step,** as a new lead does | Chosen. The top of the script runs once more, as in any further launch. Its standard output is dropped until it is back, or a header would be there twice. |

A variable that the code names is refused instead, or `REPORT=new` would write over the old report. One that is named only within `Job(...)` keeps its new value.

We meant to count all of `sys.argv`. But by-hand launches get their `host_index` from there, and with `overwrite=True` a new `--nodes 8` would have discarded all work. So an argument is left out if it has both an
option's name and its value. One bare argument may also follow each of the output, the state folder, `hosts`, `host_index` and `port`.
At first it had to be there in both launches, which refused `job.py` as the resume of `job.py 0 PORT`. Now the last arguments may come and go with their options.

For standard input, a relay would take the lines of a `while read` loop around the script, and a stop at each `read(0)` would miss `/dev/stdin`, `splice` and `dup`. So `tee(2)` copies a finished pipe without emptying it, and inotify tells whether it was read.

The files that the script has read are settings, and are not in the table. Otherwise an edit to a file of parameters, made for the next run, would fail this one at its end.

## Where it has been tried
Each trial stopped a job half way, edited a file that only `cat` finds, resumed, undid the edit, and resumed again. It ran as `nobody` unless the table says otherwise.

| Where | Outcome |
| --- | --- |
| `rig/slurm.sh`, four ranks on two hosts | Refused by name, and then right |
| Linux 6.1 in a guest, `ptrace_scope` 1 | The same |
| The same guest, `ptrace_scope` 2 | Fails at once, naming `--unwatched`. With that it runs, and mixes the two versions, as it may |
| Tasks in unprivileged Apptainer 1.4.5, from a sandbox, with the folder bound under another name | Refused by the host's name for the file, and then right |
| The same from an image file, as root with `--userns` | The same. As `nobody` the image could not be mounted even unwatched, since `/dev/fuse` was closed |
| Tasks that run a setuid program | Fail, naming it and `--unwatched`. With that it has its rights |

**Not tried:** setuid Apptainer itself, Lustre, RHEL's kernels, Slurm's `proctrack/cgroup`, and any real cluster.

## What it costs
`bench/python`'s jobs ran in turns on 0.1.0's release build and a dev build of this one, on three cores of a machine whose load was 100 to 400. So these times are rough.

| Job | Pairs of runs | 0.1.0, median | Now |
| --- | --- | --- | --- |
| Twenty empty rounds | 9 | 3.21 s | 3.23 s |
| PageRank | 3 | 10.8 s | 10.3 s |
| Group-by, which varied from 18 to 36 s | 3 and 5 | 23.5 and 26.3 s | 28.2 and 26.4 s |
| Binning | 8, 7 and 15 | 1.33, 1.39 and 1.30 s | 1.60, 1.69 and 1.43 s |

Binning does little but read 1.4 GB in files of 22 MB, each of which now gets [a checksum](watching-jobs.md). With its folder in `host_path`, the last series took 1.28 s.

`perf` put 23% of its CPU time in the watchers, mostly in the kernel's copy. We guessed at the buffer of 4 MiB, but a bare second read took 0.25 s with 64 KiB and 0.37 s with 4 MiB, of a job of 1.74 s.
An allowance for each node would gain nothing on 32 nodes, and a lower limit for all files would refuse a table that the script makes anew. So the files that one task each names now share the 64 MiB, with at least 1 MiB each, much as in 0.1.0.
Larger ones count by their change times, which is stricter: a copy of them needs `trust_dates`. Only the first 16,384 names are passed, and paths that a function builds are still summed.

These are medians of alternating runs on two cores, at a load of about 100, with 0.1.0's release build and a dev build. CPU time includes the script's watcher.

| Job | Pairs | CPU s, 0.1.0 | Now | Wall s, 0.1.0 | Now |
| --- | --- | --- | --- | --- | --- |
| Binning, before that change | 9 | 1.74 (1.60 to 2.03) | 2.25 (2.09 to 2.63) | 1.15 | 1.52 |
| Binning | 11 | 1.78 (1.62 to 2.02) | 1.79 (1.49 to 2.76) | 1.24 | 1.26 |
| The same with `import logstep` at the top, so that NumPy's import is watched | 11 | 1.92 (1.82 to 2.23) | 2.07 (1.80 to 2.49) | 1.34 | 1.43 |
| Twenty empty rounds | 5 | 2.15 (1.82 to 2.40) | 2.24 (1.78 to 2.41) | 3.06 | 3.39 |
| PageRank | 3 | 17.0 (16.8 to 17.5) | 17.3 (17.0 to 17.5) | 12.7 | 13.1 |
| Group-by, at a tenth of its size | 3 | 8.21 (7.58 to 9.15) | 8.35 (8.26 to 8.71) | 4.98 | 5.19 |

## An engine that cannot exit
After a stall, MooseFS may keep a file locked for two minutes, and a process cannot exit while one of its threads waits for that. A script waited for the exit, so a job of 12 s stood still for 130.
The engine now reports its status on its last line, and the script goes on 2 s later at most.

## In detail

- A worker is replaced once it has grown by 128 MiB, or by as much as its first call kept if that is more.
- An earlier result is cut into 256 tasks or more.
- A function that changes a global gets a warning, unless the change is deep inside an object. So does a set inside a package, when `PYTHONHASHSEED` is unset.
