# Jobs in Python

Code: `python/logstep` and `crates/jobs/python`. The guide is [docs/python.md](../docs/python.md).

## The problem
Through `stream`, a Python job paid for an interpreter in every task and for base64 in every array. Ten rounds
of PageRank took 14 to 49 s, where NumPy on one core takes 0.5.

## Where the functions run
| Option | Outcome |
| --- | --- |
| An interpreter inside each node, through PyO3 | Not built. A node's threads would share one lock, a crash in an extension would take its map output with it, and the wheel would depend on Python's version. |
| Fork the script at each step | Not built. It needs no pickling of functions, but forking a process that has threads is unsafe, and whatever a worker has loaded is lost at every step. |
| **Workers that outlive the steps, reached by a socket** | Chosen. The engine sees bytes, and the module is plain Python. A node cancels a call by hanging up. |

Every host runs the whole script, as under MPI. So functions, tasks and shared arrays never cross the network:
each script hands them to its own workers in one file in memory. Only their digests go into the log, where they
catch both a changed script and hosts that disagree.

A pickle cannot serve as that digest. It names an imported function without its code, has line numbers, orders
sets by chance, and gives each class of the script a random id. `_fingerprint.py` walks those things itself.

We first took the user's own modules for constants, which workers import afresh. An independent check got wrong
answers from that, with no fault at all: a script that sets `config.k = 100` had its workers use the default. So the walk
now also collects the variables of those modules that the code names, and a worker assigns those that differ from its own.
Pickling whole modules by value would have been shorter, but fails on any module that holds a lock, and misses an
`import` inside a function. The same check damaged a finished step unnoticed, so each record now has a checksum.

## A step is a whole job
We expected to need nodes that stay up from step to step, which would have meant a second kind of launch in the
host and the node. Then we timed an empty `stream` job on 32 nodes: 30 to 40 ms, on a file system in memory. What is
slow to start is Python, and the workers stay. So each step starts its own nodes, and has the five promises with no
new code. The price is higher on a file server, where a step's few records each take several round trips.
[A lost host](launchers.md#a-script-of-many-steps) costs later steps nothing.

## Where a result is cut into tasks
The obvious borders are those of the parts, but they depend on the cluster. With a combiner that rounds, so would
the answer. So each record draws a lot from its key and its size, and the lowest lots start tasks (`borders.rs`).

## Measured
`bench/python --repeats 1` three times, each with a new seed, at 10bf6fa on a quiet 32-core machine. Every engine ran the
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
