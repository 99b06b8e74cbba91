# Frozen names

Code: `crates/inputs/src/names`, `launch/{freeze,agreement,look,peers}` and `host/late_looks`. Tests: `crates/cli/tests/processes/{views,late_looks}.rs`.

## The problem
A host that lacks a mount sees an empty folder. At 74314151 many hosts worked out the inputs again, at many times, and
[voted](second-opinions.md#second-opinions-on-inputs) on counts and sums of them. Each hole in that got a mechanism of its own: envoys, a census, last calls,
a wait for latecomers, stored disputes. That came to 1,900 lines, and still:

- [A lone host of two](bugs/launch/new-launch-all-who-are-asked-lack-a-mount.md) lost 60% of a sample's reads, with status 0 and no warning.
- [The only sound host was outvoted](bugs/launch/new-launch-outvoted-by-count.md) if the bare mount point held more bytes than its mount.
- [Files that moved about](bugs/launch/new-launch-changing-folder-makes-a-dispute.md) stopped the job, and sums could not tell when a dispute was over.
- Ten million pairs of files took about 240 million requests to list.

A missing mount can hide a file only from a wildcard or a folder. Once the file has a name, it gives an error. All the trouble came of finding names more than once,
and of comparing something other than names.

## The design
The planner expands every pattern by `readdir` alone, and stores the names. Nodes list sources by those. Other hosts expand too, and answer with
examples of what they have beyond the names, and of what they lack: the first hundred, and then one for each folder, since a mount hides whole folders.
No message holds all names, and a host whose digests match reads none of them.

A launch goes ahead if no host finds more, and a second finds the same. The second is needed since a file that one host alone sees may be on its own disk, and the
job must not run there alone. Whatever hosts differ over is stored by name, and later launches must find it. The committer checks
that too before it makes the output, since the leader that has heard of a name may be lost before it can stop the job.

Whom to ask is decided by tables of mounts, which cost the file server nothing. A table now has each mount's source and root, so a wrong export in the right
place shows. But in containers every host may then have a table of its own, and 8,000 looks at ten million lanes would take 280 million requests. So the
question carries the look's *roots*, the few folders where it started or followed a link, and the *signatures* that are known: digests of just the mounts that hold a root or
lie below one. A host with a known signature answers at once. The signature cannot replace the table, since a host does not know the roots when it starts.

## Options
| Option | Outcome |
| --- | --- |
| Better sums: by folder, by depth | Tried up to 74314151. Each had a case in which a marker outweighed a mount. |
| Compare tables of mounts alone | Not built. A further mount may hide files as well as add them. The tables only say whom to ask. |
| A submission step that lists the inputs | Not built. The interface has none, and a login node is one more single view. |
| Take the union of all looks | Not built. One host's private file would become an input that only it can read. |
| The host that finds more writes the names in the planner's place | Not built, since it would have to hand over its plan too. The planner gives way instead, which membership could do already. |
| Each late host looks before it may join | Planned, and dropped. 4,000 late hosts with one new table would make 4,000 looks, and a host that never manages to join would not be heard. |
| **The leader's host asks one host for each new table, beside the work** | Chosen. Joining needs no step for it, and only the output waits. |
| `--overwrite` as the way out of a dispute | Planned, and dropped. Workflows give it every time, so a retry on the blind hosts would have passed. The user deletes a file instead. |
| Pass the names to `Job::plan` | Not built: it would break every Rust job. A plan without sources finds its files again, and the engine checks that it has all that the look found. |

## Wrong guesses
- **That a host which lacks names needs no handling,** since its tasks fail and the judge then excludes it. But two hosts of each table are asked, and the rest of that
  rack would have stayed in. With 30% of hosts blind, a batch meets three of them in a row 2.7% of the time, and a campaign has a thousand batches. Now the
  whole table stays out, and a host on trial first looks only for the files that it lacked last time.
- **That a host passes its trial if it finds all the names.** Lanes of finished samples may be deleted while the job runs. It must have those that a member still has.
- **That pauses between failed looks could grow to 30 s,** as those between trials do. A host whose first 35 looks failed was then not heard in five minutes.
  It now rests for a second, or four times as long as its look took.

- **That nothing below `/dev`, `/run` or `/var/lib` holds inputs.** An independent check mounted them there, and the sound host was never asked. Only the mounts of logins and containers are left out now.
- **That a host which finds a finished job unchanged is the one to trust.** Once evidence could stand for lanes that are gone, a blind host found that too, and passed an edited lane under
  `--overwrite`. A host that lacks some of the job's names now takes that question to the others.

## Requests
Counted with `strace` on three hosts, for 60,000 pairs of lanes in six folders. A file is stamped three times: by each of two listers, and once before the output is made.
The previews add 120,000 stamps, however large the job. All looks and listings of folders together took 1,380 calls, or 0.012 a file. The names took 2.5 bytes each on storage.
Ten million pairs thus come to about 60.4 million requests besides their reading, against 240 million. That is by arithmetic, and was not run.

The second lister could be dropped where hosts have the same mounts, which would leave 40 million. It stays. A lister with an old copy of the lanes would make every sound host fail its
tasks, and those would be the hosts that are excluded.

## The price
- One host that alone sees a name stops the job, even if that is a marker in a bare mount point.
- A lone host of several cannot finish a job that has a barren folder.
- A host that is asked before the launch and hangs delays it by 5 s, where a majority used to go ahead at once.
- A job whose `list` searches folders without `find_inputs` is protected only by two listers, not by three or five.

## NFS's cache of names

The independent check renamed, replaced and added lanes on an NFS server, and launched at once on a client. The job exited 0 with the old answer, on NFS 3 and 4.2.
We had believed that `AT_STATX_FORCE_SYNC` gets past every cache. It asks the server about the file, but which file a name leads to still comes from the client's cache of its folder, for 30 to 60 s.

So each process now asks once about every folder on the way to an input, through links too (`io/src/linux/nfs_names.rs`). That is a request for each folder, and not for each lane. Machines without an NFS client do none of it.
