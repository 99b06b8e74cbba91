# Tests of users' jobs that were replaced

[The fence](fence.md) (7ff26849) and [the one driver](python-one-driver.md) (f0e2a2a4) deleted the tracking of tasks' changes, the guard against half files, the script's history and the put-back.
Their tests' scenarios were to stay, and to assert what a user now sees, as strictly as the contract allows. This page is an independent check of that, and of the product.

Of 490 names of Python tests, 118 went and 71 came. Of the tests on processes, 21 went and 21 came. The changes were compared by reading, those of `test_script_files.py` mostly by name and by the tables that replace them. The cases marked *tried* were also run, and against d638dbd3 where that is compared.

## What was lost without a reason

| Scenario | What it hid | Now |
| --- | --- | --- |
| A second launch empties, above its block, a table that the running script fills (*tried*). It was one of two rows of a test, and the other row was rightly converted. | The first launch exited with 0, and its next step had read `head` for `head row`. d638dbd3 stopped both. The contract lets only one copy change files. | Both stop again, also if the second would join as a guest. `test_second_launch.py` has seven cases. |
| `cat chunks/* >chunks/all`, which was refused | Nothing. It equals plain Python. | A row of `test_a_resume_leaves_what_plain_python_does`. |
| A table that is staged in `$SLURM_TMPDIR` changes between allocations (*tried*). Two tests now use `$TMPDIR` in its place. | Nothing. The resume is refused by name, and goes on with the old content. | Only a test of an unchanged job has that variable. |

## Weaker, as the contract has it

| Scenario | Was | Is | Why that holds |
| --- | --- | --- | --- |
| A script asks whether its own file exists (eleven cases) | Refused | The files of plain Python, compared byte for byte | The promise was narrowed on purpose. |
| `if not exists(result): write it`, killed half-way (*tried*) | Refused | **Status 0, and half a result.** The test now also reads the file, and asserts the refusal of that. | The same. The changelog now names this case. |
| It merges `d/*`, and renames that to `d/all` (*tried*) | Refused | **Status 0, and every row twice** | A file that is renamed into place is whole, and is how the guide says to write a cache. Plain Python does the same. It now has a test, and a line in the guide and the changelog. |
| It clears files above its block, or tidies up when it is stopped (`test_early_clearing.py`) | Put back, and refused | Nearly all are rows against plain Python, with the step reused | A step's files lie in the state folder. Only the cases of finding the job, and of another file system, have no successor. |
| A first host that has written or asked is lost (about twenty cases) | Another took over | 75, and then a resume with the same answer | There is one driver. Those that have done neither are still replaced. |
| A task opens a shared file with `r+` | The job stopped, and named the file | `EROFS`. The test has `&&` for `;`, and asserts only the options in the message. With `;`, **the write is lost and the status is 0** (*tried*). | SQLite needs that error, and the guide says so. It is the one change that does not fail a task by itself. `fence.rs` asserts the name. |
| Tasks write files in a host path, and a resume follows an edit, a kill or a clearing | Refused | Only that the job goes on | Nothing is promised there. |
| Unwatched, a job is run again | Resumed | Needs the user's word | Nothing shows what has been cleared. |

## Stricter, at the user's cost

These resumed or ran, and are now refused with a remedy. Each has a test of that, unless it is marked.

- A step has missed a file that the script then makes. A step's pattern covers the script's log. Settings get a new date stamp in each launch.
- A function leaves an idle server. Three such cases assert the refusal, for five that ran.
- Tasks build an index, or read SQLite in WAL mode.
- A command sets `NUMBA_CACHE_DIR=cache` for itself (*tried*, no test). Exported with an absolute path, that folder stays writable.

## Gone with their subject

In about 22 tests of `test_resumes.py`, in `test_made_files.py`, and in some of `test_reruns.py`, `test_known_mixes.py`, `test_successor.py`, `test_undo.py` and `test_around_steps.py`, tasks changed shared files. So they did in about 20 rows and five tests of `used_files.rs`.
What followed such a change cannot happen any more. The changes themselves are rows of two tables, 36 in Python and 38 for `stream`, which assert the path's name and that nothing has changed.
Every kind was found there, but for a task that `chmod`s only if need be, which is the same call. Half files are tested in both of an attempt's folders, and the answer must now be whole where a refusal had been enough.

The new expectations of `test_faults.py` are stricter: a damaged step is done again, where it was refused, and a changed input is still refused. So are those of `test_left_running.py`, where two expected failures now pass.
The differential test lets a refused run leave each file as plain Python has it at any moment, which is looser than "as before the resume". It has to be, since the script is run again.

## Three scripts that still lose a file

A stress test of d638dbd3 had a script that merges its inputs and moves them away, one that renames last year's result aside, and one that takes the first free `runN`.
Each was stopped in its second step and run again, once with logstep and once with the plain stand-in.

| Script | Files in both cases |
| --- | --- |
| Merges and moves | `merged` is empty, and both inputs are in `done` |
| Renames aside | `result` and `result.bak` are both new |
| Takes a free folder | `run0/first`, `run1/first` and `run1/second` |

So they keep the contract, and the user still loses last year's result with status 0. The guide says so. The first does not merge *its own result*: it reads no file that it has written. A script that does is refused if it wrote that in place.

## What else was tried

Jobs were tiny, on three cores of a crowded machine. NFS, real hosts, large files and Rust jobs were not tried.

| Find | Outcome |
| --- | --- |
| Keys, or chunked tasks, that shared a call shared `$LOGSTEP_OUT`. Of three programs' files of one name, the last was published with status 0. `logstep.out()` did not list what a later key's program had made. | Mended. Each item that starts a process has its own folder. |
| A kept pool, or a cached path, [wrote in an earlier call's folder](bugs/python/python-earlier-calls-folder.md). Two files of six were published, with status 0. | Mended. |
| A script that had appended under d638dbd3 appended again at its resume. | Mended. The old ledger shows such a file. |
| An upgrade that changes `$PYTHONPATH` restarts the script with the old module, which fails with `unknown variant`. | Open. Give `host_var="PYTHONPATH"`, which was not tried. |
| A combiner of `stream` has no `$LOGSTEP_TASK` to name its file after. | Open, and loud: two tasks then use one name. |
| `(echo half; exit 3) >"$LOGSTEP_OUT/f" &` publishes that file. | Bash's rule: only `wait $!` has the status. |
| `result.files` does not exist if the step has made no file. | Mended. |

These gave no find:

- 34 commands of `stream`, with git, tar, node, SQLite, links, odd names, clashes and work in the background, and about 15 Python functions, with matplotlib, pandas, pools and `keep_going`.
- 24 tasks with files from mappers, combiners and reducers on three hosts. One host was killed, then all, and one was paused in the resume. All 54 files and the parts equalled those of `--serial`, watched and unwatched (one run each).
- A driver was paused with its watcher in the second of three rounds. The others left with 75, the next launch waited, and the driver left with 75 once it woke. Each row was there once.
- An unfinished Python job of d638dbd3 whose tasks had written files resumed. It was refused by name once those were edited or cleared.
