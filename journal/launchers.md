# Starting under srun and mpirun

Code: `crates/launcher`. A *task* here is a process that the launcher starts, and not a map task.

**The problem.** A launcher starts tasks and tells each its rank. It gives no addresses, and logstep links no MPI.

**Options.** Only the last was built; the others fell to reasoning, or to a look at the launchers.

- *Resolve Slurm's list of hosts.* mpirun has no such list. Slurm's names need not resolve, and on `rig/slurm.sh` they
  don't. A name does not say which address is `ib0`'s. And 1,000 hosts would make a million look-ups.
- *Every host calls the first.* One process would talk to all, and a neighbour table holds 1,024 entries by default.
- *A file for each host, read by all.* That is a million reads.
- *An empty file for each host, with its address in the name.* The first host lists the folder and writes one roster.
  A host creates one file, removes it, and polls one other at growing intervals, however many hosts there are.

Job numbers repeat: a requeued job keeps its own, and MPICH gives none. So a host trusts no name. It believes only a
roster that holds the random number that it has just drawn. The price is that a host must be there when the roster
is written. [A later one](bugs/launch/known-07-one-host-does-not-start.md) only stands by.

**Several tasks on a host** must share one copy of the index, so the first becomes the host's command and the others
wait on a Unix socket for its exit status. They block the stop signals, since mpirun ends the job when any task exits
with an error, and the first needs time to save.

**What real Slurm showed** (22.05, on one machine).

- With `--no-kill`, srun exits 0 when a host has died and the other tasks succeeded. The batch script therefore asks
  `logstep status` before it believes that.
- `--signal=USR1@100` on a two-minute limit stopped a job three times, each with status 75 and a requeue, and the fourth
  allocation finished it. The test sends the signal itself, because Slurm looks at time limits only twice a minute.

## A script of many steps
Each step of a Python script is a launch, and each met anew. So after a host was lost, the next step waited five minutes
for it and failed. With `--hosts` there is no meeting, but every later step waited 2 s for the dead host.

| Option | Outcome |
| --- | --- |
| Meet again, with a short wait | Not built. Every step would pay that wait, somebody would have to replace the first host, and 8,000 hosts would make 8,000 files a step. |
| Give each step only the hosts that finished the one before | Not built. A host that was paused for a minute would be out for good, and hosts could disagree on the list. |
| **Meet once, keep the roster, and don't wait for whoever the last step ended without** | Chosen. The roster is in a file in the script's memory (`series.rs`). The missing hosts are in the last step's log already. They keep their seats, so one that wakes joins like any late host. |

Seconds for each of twelve empty steps on three hosts of a `--hosts` list, the first of which exits after the fourth step.
It is one run on a busy machine, so only the waits mean anything.

| | Steps 1 to 4 | Step 5 | Steps 6 to 12 |
| --- | --- | --- | --- |
| 40ce9da | 0.1 to 0.3 | 2.3 | 2.1 to 2.3 |
| With a series | 0.1 | 2.1 | 0.05 to 0.06 |

A host that is lost during a step costs the next one nothing either.

Steps can now end without a host, which opened a race. Of two scripts on that host, one might find the step's result and
skip it, while the other's engine waited for it. So once a step has run, a script starts the engine for every later one.

A host keeps its port's number between steps, but not the port. If another program takes it meanwhile, that host is lost.
