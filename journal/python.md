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
new code. The price is higher on a file server, where a step's few records each take several round trips, and a dead
host costs each later step 2 s.

## Where a result is cut into tasks
The obvious borders are those of the parts, but they depend on the cluster. With a combiner that rounds, so would
the answer. So each record draws a lot from its key and its size, and the lowest lots start tasks (`borders.rs`).

## Measured
