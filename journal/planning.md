# Planning many files, and waiting for a silent host

**Superseded.** This page describes the first version, up to 1202b75. Many files are now [listed on the
nodes](listing.md), ticks [go on without a silent host](silent-hosts.md), and [leases](leases.md) are gone. Stamping
files from their folder's listing is still in use.

Where storage is the limit, a second in which the server sends nothing is a second of the job. The
runs [on many machines](scale-earlier.md) showed two such gaps. By 1202b75 the first was mostly closed, and the second was not.

`bench/planning` has the same shape on the rig: 1,000 patients in about 27,800 files, 8 one-core
hosts of 4 nodes, and a server at 100 Mbit/s. The files are a fiftieth of the size. Every VCF
equalled that of a single node. None of this has been run on many machines.

## Planning

One process asked the server for each file's size and time, 32 at once, while every host waited.
That took 8 s of the campaign.

| Option | Result |
| --- | --- |
| Load the index meanwhile | Gains a second at most. See below. |
| Let each task stamp its own files | Not built. A missing file would be named hours in, and every phase would have to save the stamps. |
| One stamp for a folder | Not built. Mending one file would undo its patient's saved work. And a folder's time does not move when a file in it is rewritten. |
| **Stamp files from their folder's listing** (794591d) | A sixth of the packets, and under half the wait. |

Network file systems are built to make `ls -l` quick. MooseFS sends the attributes with the names,
and answers from them while the same thread has the folder open. NFS, Lustre and GPFS have their
own ways, which we have not measured. So each folder is listed once, and its files are stamped in
the listing's order. Links, new files and anything amiss get the old, closer look. The stamps are
the same, so the tasks, the refusals and the errors are too.

This has since been taken out: [a cached listing can hide an edit](bugs/storage/new-state-cache-hides-a-change.md).

Alternately, on a quiet machine:

| | Until the first epoch | The planner's packets | The whole job |
| --- | --- | --- | --- |
| 8c6b4ab | 3.99, 3.83, 3.86 s | 31,200 to 31,300 | 29.2, 29.4, 29.1 s |
| c6c5a6a | 1.51, 1.80, 1.37 s | 4,900 | 26.7, 26.7, 26.3 s |

Both include starting the hosts and gathering them. Other changes lie between the two commits, but
the first column accounts for nearly all of the last.

### A wrong guess: overlap

It seemed plain that 20 s of loading the index would hide 8 s of planning. Before changing the first
epoch for it, we ran `call --dry-run` on one host, a second into a `bench allgather` of 150 MiB.

| | Planning took | Until both had ended |
| --- | --- | --- |
| The load alone | | 13.7, 13.9, 14.0 s |
| With a request a file | 14.9, 16.6, 16.3 s | 15.9, 17.6, 17.3 s |
| With listings | 13.5, 14.1, 13.2 s | 14.5, 15.1, 14.3 s |

Planning is round trips, and the load fills the queue that they wait in. So planning hardly moves
until the load ends. With listings, overlap could hide part of the last second or so, at the price
of an epoch without a plan. An earlier round, on an overloaded machine, gave 38.7 and 16.5 s.

### Ten million tasks, as of 1202b75

One process still held a record for every file, and every host a short one. Measured on a million
files in memory, in 50 folders, with a pattern for each:

| | Before | Now | Times twenty |
| --- | --- | --- | --- |
| The planner's peak memory | 545 MB | 445 MB | 9 GB |
| The table that every host holds | 52 MB | 7.5 MB | 150 MB |
| The list of inputs, on storage | 100 MB | 100 MB | 2 GB |

The table is now compressed in pages of 64 tasks (44ee276). A new leader used to read the list of
inputs twice; now it does so only while its launch has yet to add to an earlier one's work (a094f38).
A resumed launch still compares two such lists, and `provenance.json` names every file. And each
host that finds the job sealed plans it again, to check that it is the same job.

The cure was to [plan on the nodes](listing.md).

## A silent host

A tick needs every node, so nothing is dealt from the moment that a host falls silent until it is
dropped. `bench/planning --pause 15 5` pauses one half-way. The server counts as idle while it
sends at under a quarter of its rate. These runs shared their machine with other work, which shows
in the later rounds and makes the jobs' whole times useless.

| | The server was idle for |
| --- | --- |
| No fault | 0.9, 3.7, 1.6 s |
| `--suspect-after 15s` | 15.2, 23.7, 48.8 s |
| The same, with nodes asking for 11 s of tasks ahead | 14.4, 15.3, 30.7 s |
| `--suspect-after 5s` | 6.1, 5.9, 14.3 s |

So a silent host costs the whole of `--suspect-after`, and little more when the machine is calm.

- **Longer queues** were a change of one line in `TaskQueue::demand`, and at best won a second. Two things
  rightly stop them. The lease ends about a second after the last tick. And the throttle counts
  queued tasks, so when storage is the limit there is no room to deal ahead.
- **A long lease, and a reserve that the throttle does not count** could keep the server busy for
  three quarters of the wait. But every new epoch must sit out the old leases before it saves, also
  after a plain crash, and nodes would draw on the reserve with nobody watching the server. Not built.
- **Ticking without the silent** is the real cure. But a lease is safe just because a tick needs
  every member. Not built.
- **A smaller `--suspect-after`** wins second for second, until healthy hosts are dropped.

We changed nothing. With a failure an hour, 15 s is 0.4% of a campaign. It is large only in a test
that has three faults in three minutes.
