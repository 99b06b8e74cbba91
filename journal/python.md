# Jobs in Python

Code: `python/logstep` and `crates/jobs/python`. The guide is [docs/python.md](../docs/python.md).

## The problem
Through `stream`, a Python job paid for an interpreter in every task and for base64 in every array. Ten rounds
of PageRank took 14 to 49 s, where NumPy on one core takes 0.5.

## Where the functions run
| Option | Outcome |
| --- | --- |
| An interpreter inside each node, through PyO3 | Not built. A node's threads would share one lock, a crash in an extension would take its map output with it, and the wheel would depend on Python's version. |
| Fresh interpreters that outlive the steps, and get functions by cloudpickle | Built first, and last seen in 40ce9da. It gave wrong answers: see below. |
| **Forks of the script, made for each step and reached by a socket** | Chosen. The engine sees bytes, and the module is plain Python. A node cancels a call by hanging up. |

Every host runs the whole script, as under MPI. So functions, tasks and shared arrays never cross the network. Only their
digests go into the log, where they catch both a changed script and hosts that disagree.

A fresh interpreter has to be told everything that the script has done. We carried over its environment, then the variables of its
own modules, then defaults and caches, and each review found more that was silently replaced: `sys.argv`, a module's open HDF5 file,
the generator behind `from numpy.random import seed`. That list has no end. A fork has everything, and what it has wrongly is a short list,
set by the kernel and not by the script (`_inherited.py`):

- **Descriptors.** Forks share offsets, so each worker opens the script's files again. Sockets and pipes fail in it.
- **Threads.** OpenMP and BLAS are set to one thread, since GNU OpenMP hangs otherwise. A function that would wait for Polars' threads is refused.
- **Memory that tasks change.** A function may consume its task, so no worker tries a task twice. `_common.py` looks after each call
  whether a generator, a file or a variable has moved. It does not refuse one for being there: SciPy's `norm` and fitted models hold generators that they never use.

What a function loads is now lost at each step. And workers have the script's salt for hashes: see below.

We expected forks at each step to cost time. On three cores, alternately, with the jobs of `bench/python` (medians, on a crowded machine):

| Job | CPU seconds with fresh interpreters | With forks |
| --- | --- | --- |
| Binning, 0.3 of its size | 1.14 | 0.90 |
| Group-by, 0.2 of its size | 14.3 | 13.7 |
| PageRank | 17.7 | 16.2 |
| Twenty empty rounds | 0.97 | 0.91 |
| PageRank on 32 nodes | 29.0 | **32.3** |

The loss on 32 nodes was page faults, since a young process gives each large array back to the kernel. With glibc's limits raised from
the start, that job took 29.8 s against 31.0, and 13.6 s on three nodes. One dispatcher makes the forks in turn, at 1 ms each, which
may show in the wall time of short steps on many cores. We have not measured that on a quiet machine.

## The order of sets
Fresh interpreters had `PYTHONHASHSEED=0`. Forks have the script's salt, so `enumerate(set(words))` in a mapper numbered the words
in another way on each host. We first gave that only a warning, and only for a global set. That was a wrong answer.

A running process cannot change its salt. Refusing every host with another would refuse every script under `srun`. So `import logstep` starts the
script again with a fixed one (`_salt.py`). That would repeat whatever the script had done, so it first reads the source of the script and of its own modules,
and goes ahead only if they have called nothing so far but a few harmless functions. Otherwise the salt counts as a variable of any step that may go through
a set, and hosts or launches that differ in it are refused. A set inside an installed package then goes unseen, with a warning on a resume.

## How many tasks a list is
It was at most 1,024, whatever the cluster. The number cannot follow the cluster, because a combiner that rounds would then give another answer.
One task for each item would cost a list of a million small ones too much. So a task has one item up to 16,384, and beyond that the
square root of the excess. `chunksize` overrides it. Trivial items pay for this: with a combiner on three cores, in CPU seconds,

| Items | Tasks | 40ce9da | At first | Once generators were looked at only after every 64th call (one run) |
| --- | --- | --- | --- | --- |
| 16,000 | 16,000 | 0.35, 0.39, 0.47 | 1.16, 1.29, 1.31 | 0.70 |
| 100,000 | 33,334 | 0.79, 0.83, 0.57 | 2.50, 2.97, 2.61 | 1.62 |
| 1,000,000 | 125,000 | 1.43, 1.64, 1.27 | 10.9, 12.0, 11.9 | 8.15 |

## Workers that are slow, leak or crash
- **A reducer that computes** reads no pair, and so looked stalled after 20 s. Its process's CPU time now counts as progress for the same detector, in `stream` too.
  A thread that reports for the worker would not do: an extension may hold the interpreter's lock, and a reducer that hangs would report as well.
- **A crash.** A worker notes its item or key in a page that the dispatcher shares. The node then asks a new fork how the old one died. Writing that
  into the dead worker's socket would have been simpler, but it could follow half a frame.
- **A leak** is growth after the first call, since what that call keeps is often a cache.
- **Children** that leave the worker's process group become the dispatcher's as orphans, and it kills them.

## What a rerun compares
A pickle cannot serve as a digest. It names an imported function without its code, has line numbers, orders sets by chance, and
gives each class of the script a random id. `_fingerprint.py` walks those things itself, and makes a digest for each variable, so
that a refusal can name it. An object that it cannot describe is refused. It used to count by its type, which let one HDF5 file pass for another.

That walk follows names, and code has other ways to reach a step. Mending them one by one failed twice. So two coarse rules now stand
behind it: `overwrite=True` runs a finished job again (`_runs.py`), and a resume compares all of the user's source that has run (`_outline.py`).

Looking for paths deep inside tasks finds their outputs too, and `(source, target)` would then never resume. So version 0.1.0 had a ledger of
those files, and judged each change by the workers' notes or else by the job's last sign of life. [A watcher](python-scripts.md) has replaced that, and the audit hooks below.
A result counts by a sum of its records' digests, which does not depend on the cluster.
Each record also has a checksum, since an independent check once damaged a finished step unnoticed.

## A sample of everyday scripts
Someone who had read only the guide wrote 107 short scripts: classes and decorators of many kinds, SciPy, pandas, scikit-learn, Biopython,
Numba, open files and databases, pools inside a mapper, loops of steps, and 24 ways to start a script or to import late (stdin, `-m`, `-c`, pytest,
coverage, IPython, a notebook). Each was held against plain Python when first run, run again, edited, and edited with `overwrite=True`.
Of them, 28 also ran on two hosts, and one was killed three times.

| | Right | Refused though unchanged | Wrong after the edit |
| --- | --- | --- | --- |
| As found | 100 | 1 | **6** |
| Now | 106 | 1 | 0 |

No first run was wrong. All six returned the result from before the edit, with status 0. The guide had admitted to four of them.

- **Four read a file that no task names:** `f"data/{sample}.txt"`, `f"chr{n}.txt"`, a module from `import_module`, and a file that step 1 had written for step 2.
  Reading the code cannot find these. So workers now note what they open, through Python's audit hook (`_opened.py`). A file counts only once its call has
  succeeded, so a bad one can still be mended. One that the step writes, or that is gone, does not count.
- **One** went through `__subclasses__()`, and **one** set the precision of `decimal`.
- **The refusal** is of `START = time.time()`, used in a message. It names the variable. We left it, since nothing tells that from a seed.

Reading the code then showed a wrong first run: `list(sys.stdin)` above `import logstep` passed for harmless, and the restart found stdin empty.
Fourteen more scripts attacked the mended code, and two are still stale after an edit. In one, h5py opens `f"s_{i}.h5"` from C, unseen by the hook. That now gets a warning, from a guess
at the paths that the code puts together. It is no refusal, because the file may be another program's output. The other lists a folder whose name it builds, and gets no warning.

## A step is a whole job
We expected to need nodes that stay up from step to step, which would have meant a second kind of launch in the
host and the node. Then we timed an empty `stream` job on 32 nodes: 30 to 40 ms, on a file system in memory. What is
slow to start is Python, and a fork takes a millisecond. So each step starts its own nodes, and has the five promises with no
new code. The price is higher on a file server, where a step's few records each take several round trips.
[A lost host](launchers.md#a-script-of-many-steps) costs later steps nothing.

## Where a result is cut into tasks
The obvious borders are those of the parts, but they depend on the cluster. With a combiner that rounds, so would
the answer. So each record draws a lot from its key and its size, and the lowest lots start tasks (`borders.rs`).

## Measured
`bench/python --repeats 1` three times, each with a new seed, at 10bf6fa (before workers were forks) on a quiet 32-core machine. Every engine ran the
same functions and gave the same answer. Only logstep sorts its result and saves each step durably.

| Job | Engine | Seconds, start included | Seconds once it is up | logstep's time over it, start included |
| --- | --- | --- | --- | --- |
| Binning 1.5 GB of particles | logstep | 0.87, 0.69, 0.67 | 0.67, 0.48, 0.47 | |
| | `multiprocessing` | 0.60, 0.63, 0.71 | 0.45, 0.50, 0.50 | **1.45**, 1.10, 0.93 |
| | Dask | 3.76, 3.72, 3.71 | 1.71, 1.64, 1.62 | 0.23, 0.19, 0.18 |
| Group-by of 20 million pairs | logstep | 5.56, 5.85, 5.86 | 5.27, 5.49, 5.55 | |
| | Dask | 7.00, 7.68, 8.06 | 4.82, 5.39, 5.79 | 0.79, 0.76, 0.73 |
| | PySpark | 15.5, 15.4, 14.3 | 9.67, 9.60, 8.98 | 0.36, 0.38, 0.41 |
| PageRank, five million edges, ten rounds | logstep | 3.56, 3.63, 3.75 | 3.34, 3.44, 3.55 | |
| | PySpark | 13.6, 14.0, 14.4 | 8.16, 8.37, 8.72 | 0.26, 0.26, 0.26 |

- **Binning missed its goal,** 1.2x the time of `multiprocessing`, in the first round of three.
- **The group-by is ahead of Dask only by Dask's start.** Once both are up, they are level.
- **An empty round** on 32 nodes took 99, 83 and 83 ms, each the mean of twenty on a local disk. The goal was 100.

With forks, on three cores of a crowded machine, alternately, and with smaller inputs. The CPU time is that of all processes.

| Job | Engine | Seconds | CPU seconds |
| --- | --- | --- | --- |
| Binning, 0.3 of its size | logstep | 0.52, 0.50, 0.44 | 0.94, 0.93, 0.81 |
| | 40ce9da | 0.64, 0.59, 0.69 | 1.24, 1.11, 1.24 |
| | multiprocessing | 0.60, 0.62, 0.59 | 1.15, 1.23, 1.11 |
| | Dask | 3.26, 1.91, 2.09 | 5.57, 4.11, 4.41 |
| Group-by, 0.15 | logstep | 3.82, 5.27, 4.03 | 9.12, 11.18, 8.77 |
| | 40ce9da | 4.61, 6.47, 5.16 | 10.33, 12.78, 11.22 |
| | Dask | 6.54, 6.95, 8.42 | 15.02, 16.02, 18.73 |
| | PySpark | 15.59, 14.48, 16.74 | 16.82, 15.21, 16.65 |
| PageRank, 0.4 | logstep | 4.39, 4.70, 3.70 | 6.68, 7.09, 6.23 |
| | 40ce9da | 5.38, 5.14, 4.16 | 8.55, 8.71, 6.81 |
| | PySpark | 15.93, 13.84, 13.25 | 21.31, 19.86, 17.91 |
| Twenty empty rounds | logstep | 1.63, 2.00, 1.95 | 1.20, 1.44, 1.47 |
| | 40ce9da | 1.43, 1.46, 1.62 | 1.06, 1.18, 1.26 |
| Counting 21-mers in 60,000 reads | The README's example | 0.66, 0.50, 0.52 | 1.09, 0.85, 0.84 |
| | A pair for each k-mer | 5.16, 4.90, 5.52 | 12.2, 11.8, 12.5 |
| | `Counter` on one core | 1.71, 1.83, 2.07 | 1.71, 1.83, 2.01 |

**An empty round is slower than at 40ce9da,** by 10 to 30 ms here. An empty `stream` job is not, so that is the price of forking and ending the workers at each step.
Around the engine, a step spends 2.4 to 3.5 ms before it and 2.6 to 3.9 ms after it, against 0.7 and 0.2 at 40ce9da. The worker's own fork, 2.3 ms, comes while a node waits.

We found one needless cost: if a worker was still dying at the end of a step, the dispatcher searched all of `/proc` for orphans. That shows only where
the worker waits for a core. Twenty rounds on three cores of a machine with a load over 200, alternately, in seconds and without Python's start:

| | 40ce9da | With the search | Without |
| --- | --- | --- | --- |
| At normal priority | 1.36, 1.58, 1.27, 1.24, 1.42 | 2.36, 1.95, 1.47, 2.08, 1.91 | 1.65, 1.53, 1.55, 1.72, 1.69 |
| Under `nice -n -15` | 1.60, 1.58, 1.57, 1.60, 1.64 | 1.76, 1.97, 2.05, 2.02, 1.94 | 1.98, 1.94, 2.07, 2.15, 1.93 |

So **the goal of no worse is still missed,** by about a fifth. Workers that outlive a step would avoid the forks, but would not see what the script has done since.
