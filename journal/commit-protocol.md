# The commit log

Code: `crates/store/src/log`, `crates/store/src/storage.rs`, `crates/host/src/epoch_log.rs`.

## The problem
Epochs, saved phases and the final output need one order that survives any crash. A process may
sleep for an hour and wake believing that it leads. The only thing that all sides of a cut share is
a POSIX file system, and the ones that clusters have promise little:

- Locks are often off, or silently local to one machine.
- `rename` overwrites, and `RENAME_NOREPLACE` fails on Lustre and NFS.
- `O_EXCL` shows others a half-written file.
- `link` never overwrites, but NFS can report an error for a link that it made.
- NFS caches "not found" for up to a minute.
- Others can see a name before it is durable. Lustre 2.16 ignores `fsync` on a folder.

## The protocol
Record N is the file `log/N`. To append: write a draft under a unique name, sync it, link it to
`log/N`, sync the name, and read the file back. Whoever's bytes are there has won. After any error
the file is read too, and a new try writes a new draft. Records carry their number and a checksum.
None is ever deleted, or a process that had been paused could win a number for the second time. [Snapshots](manifests.md)
keep a new leader from having to read them all.

An Epoch record takes the next number, which is the one that the old leader would write. That is
all the fencing there is. "Not found" decides nothing: a writer that is behind finds that its `link` call fails.

**No call returns a record before it is durable, whoever wrote it.** A reader syncs the name and
reads the file again. It skips that if record N+1 exists, since that one's writer has done it.
So catching up on a long log costs one sync.

## Options
| Option | Outcome |
| --- | --- |
| Consensus among the hosts | Not built. It needs a majority alive, and a job must resume after all hosts are gone. The data is on shared storage anyway. |
| A lease file or lock | Not built. Safety would rest on clocks. We do keep a heartbeat, but only to decide when to *try*. |
| Only writers sync | Built, by changing one line. At least 25 of 2,000 simulator seeds broke a promise: hosts entered epochs that a server crash then took back, and in 10 a host exited 0 with no durable seal. |
| Sync the name, but ignore its errors and do not read back | Built the same way. 367 of 2,000 seeds failed. |
| As above | 10,000 of 10,000 seeds pass. |

## How it is tested
The protocol was at first `async` over a small `Storage` trait, and is now plain blocking code.
[The first simulator](first-simulator.md), whose seeds the table counts, yielded at every call, and there injected errors before and after the
effect, echoed links, stale "not found", stalls, and crashes that lose unsynced names.
`scripts/old-bugs.py record-not-synced no-fence` shows that a missing sync or fence is caught.
[The production simulator](simulator.md) and [a model checker](model-checking.md) have since taken over that work.

## Finding the end
Listing a folder is slow and can be stale. The `heartbeat` file names the latest Epoch record and the
log's length, so a starting host needs a constant number of requests. The heartbeat is checked against
the log. Without one, the host doubles and bisects, then reads back to the last Epoch record.

The first version stepped over a record that was "not found" on that way back, and could so have
missed an epoch. Rereading found it, not the simulator. Such a look is now dropped whole.

## Not tested
Lustre, GPFS and NFS themselves: only local disks, MooseFS and the model. For Lustre 2.16 we change
the record's mode to itself and sync the file, which by its source reaches the metadata server.
