# Networks, launchers and Lustre

Code: `crates/launcher`, `crates/io/src/linux/lustre.rs`.

**The problem.** Read against the manuals of what it relies on, logstep did the wrong thing in silence on ordinary clusters. With `eno1` and `ib0`, 7.9 MB of a
shuffle crossed the first and 516 bytes the second. Of a heterogeneous step's 3 + 2 hosts, three worked. Behind a wrapper script, a job had one core of nine.
Flux and PALS got one host. And every file had Lustre's one stripe.

## Choosing the network

| Option | Outcome |
| --- | --- |
| Each host takes its own fastest interface | Not built. Two partitions, of which one has InfiniBand, would never meet. |
| Each host tries its neighbour on every network | Not built. It proves every link, but takes a second round of files from 8,000 hosts. |
| Keep all addresses, and choose for each connection | Not built. An address is a host's identity in views and in the log. |
| **Hosts offer their interfaces as they meet, and the caller tries 16 of them** | Chosen. It adds no file for a host, and the list that all read is no longer than before. A network that drops packets costs 2 s, once. |

An offer is part of a file's name, so a host with many cards offers its fastest three or four. A veth or a bridge reports 10 Gbit/s whatever lies below it, so only hardware's figure counts.

If all hosts had to have the network, one dead port among a thousand would put the job on a link a hundred times slower. So one host in 16 may be left out.
A host whose link is up but broken, and is not among those tried, is left to membership, like any that is cut off.

**Left.** If the caller itself lacks the fast network, all use the slow one, with a warning. Trials go to a port that the kernel picks, since a second listener on the job's own port would pass for
a live host. So behind a firewall that opens only `--port`, it takes `--interface`. Only one of a host's several fast cards is used.

## Launchers

- **Heterogeneous steps.** On Slurm 22.05 the components' variables differ only in srun's port, which is no longer part of a launch's identity.
- **A batch job from a step** has all of that step's variables. `SLURM_UMASK` tells the two apart on 22.05, but is not documented to, and to mistake a step for a script would be far worse.
  So the test is that the script's parent is `slurmstepd: [N.batch]`, and that the script began with the very same ranks.
- **Wrappers.** The launcher's process is the nearest ancestor without the rank's variable. A Python script's engine is started by its watcher, so that search starts from the script.
- **Flux** does not say how many tasks a host has, and **PALS** with PMIx not how many there are in all. Hosts are counted instead, from `FLUX_JOB_NNODES` and `PBS_NODEFILE`.
  Flux's variables are from flux-environment(7), and PALS's from its users' scripts. Neither could be installed.
- **`mpirun --enable-recovery`** lets the other hosts finish, but Open MPI 4.1 then exits 0 even for `false`. Without it, a lost task ends the job after a save, which no task can prevent.

## Striping

| Option | Outcome |
| --- | --- |
| Run `lfs setstripe` | Not built. Containers lack it. |
| An ioctl for each file, with a count for its size | Not built. Many hosts open a CRAM at once, before its size is known. |
| A plain layout over all targets, on the folder | Not built. Every small file would have an object on each target. |
| **A progressive layout on the folder, by its attribute `lustre.lov`** | Chosen. It is two folders a launch, and `tar --xattrs` restores layouts the same way (`ll_setstripe_ea` in `llite/xattr.c`). |

It is set on `runs` and `out`, and not on the state folder, whose logs are appended to: that instantiates all of a layout's components. The steps of 256 MiB and 4 GiB are a guess. They put any larger file on
41 targets. Nothing was measured, and the mock has the same author as the code, so both may misread the headers alike. A refusal costs only a warning.

### Syncs and stripes

The first layout ended with all targets, at the site's stripe size, and each 64 MiB of a file was opened and synced on its own. Lustre sends a sync and a `stat` to every object of a file, whoever wrote it, and writers that share an object revoke each other's locks.
These figures for one CRAM of 400 GB on 200 targets are counted from Lustre's source, and none is measured:

| | Stripes of 1 MiB on all targets | Of 64 MiB, on 41 at most | And one sync for each of 100 writers |
| --- | --- | --- | --- |
| Requests for `stat` and sync, at most | 2.9 million | 0.5 million | 16,000 |
| Extent locks, at most | 381,000 | 6,000 | 6,000 |

A node that writes as it reduces still syncs every 128 MiB elsewhere, which keeps the last sync short. A join syncs by the clock, so that a later epoch can go on with it.

GPFS has a cache of its own, which `posix_fadvise` is not known to reach. Its `gpfs_fcntl` can ask to clear it, but that is only a hint, and needs IBM's library. So the read-back opens the file again with `O_DIRECT`, and reads whole sectors.

## In detail

- Speeds are those in `/sys/class/net`, for interfaces with hardware. At equal speeds `ib*`, `hsn*` and `opa*` come first, and then the address of the host's name.
- Interfaces of two hosts are on one network if they have the same subnet or the same name. Link-local addresses, and any that two machines share, are never used.
- The first host tries a network on up to 16 others. If one is passed over, a warning says why. If a firewall stops every trial, the hosts use their names' addresses.
- Hosts that join a running job take its network.
