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
roster that holds the random number that it has just drawn. The price is that every task must start: after five minutes
without one, the launch fails.

**Several tasks on a host** must share one copy of the index, so the first becomes the host's command and the others
wait on a Unix socket for its exit status. They block the stop signals, since mpirun ends the job when any task exits
with an error, and the first needs time to save.

**What real Slurm showed** (22.05, on one machine).

- With `--no-kill`, srun exits 0 when a host has died and the other tasks succeeded. The batch script therefore asks
  `logstep status` before it believes that.
- `--signal=USR1@100` on a two-minute limit stopped a job three times, each with status 75 and a requeue, and the fourth
  allocation finished it. The test sends the signal itself, because Slurm looks at time limits only twice a minute.
