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

We gave up two things. What a function loads is lost at each step. And workers had `PYTHONHASHSEED=0`, where now they have the script's
salt, so a set of strings is walked in another order by each host. Starting the script again with a fixed salt would repeat its side effects.
So code that calls `hash()` counts as changed in another process, and a global set that it goes through gets a warning.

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

## What a rerun compares
A pickle cannot serve as a digest. It names an imported function without its code, has line numbers, orders sets by chance, and
gives each class of the script a random id. `_fingerprint.py` walks those things itself, and makes a digest for each variable, so
that a refusal can name it. An object that it cannot describe is refused. It used to count by its type, which let one HDF5 file pass for another.

Looking for paths deep inside tasks finds their outputs too, and `(source, target)` would then never resume. So the state folder remembers
which files were there at first, and when the script last ended (`_inputs.py`). After a kill that time is unknown, and a new file in
an input folder gets only a warning. A result counts by a sum of its records' digests, which does not depend on the cluster.
Each record also has a checksum, since an independent check once damaged a finished step unnoticed.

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
