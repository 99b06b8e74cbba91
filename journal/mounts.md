# Wrong mounts

Code: `crates/store/src/anchor.rs`. Tests: `mounts.rs` and `saved_work.rs` in `crates/cli/tests/processes`.

## The problem
With an empty folder mounted over one host's `runs`, that host saved into it, and the leader announced the
phase. In a review of 40ce9da, `saved_tasks` reached 96 and then fell to 81. And a host that was alone in an
epoch discarded what it could not see. The simulator knew of both, and excused them.

## Options
Only the last was built. The others fail on a case that is now a test.

| Option | Fails when |
| --- | --- |
| Check each mount as its host joins | The mount changes in mid-job. |
| A marker in each folder, looked for after each sync | The private folder is a copy, marker and all. A mount that comes and goes slips between the two looks. And a folder that the user has emptied looks like a wrong mount. |
| The leader looks for each file before it commits | The leader has the wrong mount. It is also a request for each host and phase, all from one process. |
| **Hold the mount of each open file against that of the state folder** | See the limits below. |

A path leads to different places on two hosts only by way of a mount, and `statx` tells which mount an open
file lies on without asking the server. So the check is on the very handle that is written or read, and costs
no request. It also tells a deleted `runs` from a hidden one, with no second host.

- **Which mount is the shared one?** A node takes the state folder's, once it has found the record of its first
  epoch there. No earlier copy has that record. This costs two opens for each node's life. A later copy has it, so the
  folder must also be the one that the node's host found when it started.
- **A link goes by two paths, and gives no handle.** So a part that has been linked into the staging folder is opened
  there, before the leader deletes its saved name.
- **A file is missing** only if an open handle on its folder, on the shared mount, lacks the name. The folder's
  marker must be in sight too, and the folder's listing must lack the name, for a client that finds no files or only its own.
- **Storage may be mounted afresh.** A new mount is accepted if the state folder has its old inode number.
- **A host that meets a wrong mount resigns** at once. A leader does not record a failure, so the job goes on.
- **Parts on another file system** than the state are held against the folder around the output. A launch
  refuses to make their folder anew while the log names parts in it.
- **The last member cannot resign,** so it exits, and records nothing. Hosts that are outside the view then take the job over. It used to
  end the launch for them too.
- **The links to the shared files** lie on the host. If they cannot, they are held against the mount when they are made, and a host whose nodes cannot open the plan resigns and
  loads it again. A host once made its links on a wrong mount, was mended, rejoined without them, and so failed the job.
- **A host that starts with a wrong mount over the log** hears of the job from the others. Once it is mended, any ending that it finds counts as an
  earlier launch's. It once took that for the end of its own (seed 201017).

The rule that a lone host waits 30 s for a witness is gone, and so is the flaw "its folder is missing".

## Wrong guesses
- That a host with a wrong mount should refuse to plan. The second such refusal ends the launch for all, so
  two of them could keep a sound third host from working. Now it plans, and resigns when its nodes start.
- That a name which a folder holds, but which cannot be opened, proves a mount in the way. A client's cache of
  a deleted name looks the same, so the host looks again for four seconds.
- That a host knew its state folder from its first look at the log. A new job has no folder yet, so the host
  took a copy for the shared one later on, wrote an epoch's record into it, and left a gap in the real log. The
  planner had the same flaw. The simulator found both, each once in 15,000 seeds.
- That the epoch's record was witness enough. A node with a wrong `log` could not find it, and so settled later, on a
  copy of the whole state. A phase was announced whose pack lay in that copy: once in 200,000 seeds.
- That reads of the log needed no check, since its last record is synced and that is checked. A copy that was made
  while a record was being written had it cut short, and the host advised removing the state folder.

**The last member's leader could still end the launch.** A failed save on the only member looks to the coordinator like an error that
every host would meet, so it halted the job. Usually the host had exited by then, for its wrong mount, and left the job to the hosts outside.
On a loaded machine the halt came first, and the test of that case failed. The committer now looks at the mounts before it records such a halt.

## Limits
- A host that *starts* alone, on a private folder in the place of the whole state, knows it only if it can reach other hosts of its
  roster (`host/namesakes`). Otherwise it runs a job of its own there. If it starts on a copy and joins the others, its nodes know and it resigns, but should it
  propose an epoch before that, the record goes to the copy.
- Before Linux 3.15 the device stands in for the mount, so a private folder of the same file system passes.
- If the output is on another file system, a copy of the whole folder around it passes for a node that starts later.
