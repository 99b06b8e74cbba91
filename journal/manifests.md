# Manifests and snapshots

Code: `crates/protocol/src/{manifest,snapshot,ledger}.rs`, `crates/state/src/`, and
`crates/node/src/saved_pieces.rs`.

## The problem
In the first version (1202b75) a phase record listed every piece that the phase wrote: one or more
for each node. The ledger held them all, and a new leader read the whole log to rebuild it. The real
campaign has 8,000 nodes and 1,000 waves, so 8 million pieces. A review estimated 1.4 GB for each copy
of the ledger and 430 MB of log, and all 8 million files would have been in one folder. No test had
come near that, because our large runs had many nodes or many phases, but never both.

## What we do
- **A manifest** is a file that lists one phase's pieces. The log and the ledger hold only a pointer to
  it, with the tasks or groups that it covers.
- **A snapshot** is the whole ledger, as a field of a phase record. Every epoch's first phase has one,
  and so has every 32nd. A new leader reads the log backwards until it meets one.
- **A file's name gives its folder:** one for each phase, and one for each host and epoch. The log
  starts a new folder every 4,096 records.

### Where a snapshot goes
| Option | Outcome |
| --- | --- |
| A file of its own, and delete the records before it | Not built. Once a record's name is free again, a leader that was paused for long enough can create it and believe that it has committed. SlateDB guards against that with a boundary that every writer must check after each write. Our records are a few hundred bytes, so there is nothing to gain. |
| A file of its own, and keep the records | Not built. Readers must then find it, and cope with one that is half written or from a fenced leader. |
| **A field of a phase record** | It is committed and fenced like any record, so the commit protocol has no new state. |

Making an epoch's first phase a snapshot also removed a subtlety. A resumed job may number its unsaved
tasks differently, and the old code read all earlier records under the new numbering. It had to keep
a second ledger of everything ever saved, to be sure that this was harmless. Now each record is only
ever applied under the plan that it was written by.

### Who reads a manifest
A wave has to get each saved piece to one node, without the leader knowing the pieces.

| Option | Outcome |
| --- | --- |
| Give each node a share of the manifests | Not built. It is the simplest, but a node would seldom get the pieces that it still has in memory, so all saved pairs would be read back from storage. |
| Every node looks itself up in every manifest | Not built. That is 8 million reads a wave. |
| **Nodes remember their own pieces, and scan for those of lost nodes** | While no node has been lost, no manifest is read. After a loss each is read once a wave, in even shares. The nodes count the pieces that they took, and the leader checks the sum. |

Damage is the one case in which the leader reads manifests: it has to find the tasks that had pairs in
the damaged file. A pack's name tells its manifest. For a spill, it reads every manifest that names any.

## Measured
`cargo run --release -p logstep-sim --example large_leader -- DIR` leads 8,000 hosts through ten million
tasks and 1,000 waves, and then through the last stage over all 8 million pieces. The simulator runs every
node and cannot reach that size. So only the leader is real: its coordinator and aggregator, and the log,
snapshots and manifests, in a folder in memory. Its branches of the tree are models that answer at once.
Each of 16 epochs is led by a new process, which finds the longest tail that the log can have.

| The worst of 16 leaders, on one core of a busy machine | Measured | Goal |
| --- | --- | --- |
| Peak resident memory | 40 MiB | 256 MiB |
| Bytes read before its first orders | 0.51 MB | 16 MB |
| Time until then | 12 ms | 5 s |

Most of those bytes are the epoch's own record, which lists 8,000 hosts and is read twice. The time leaves
out noticing the failure, gathering the hosts and the file server's delay: the leader reads up to 38
records, 8 at a time.

## What tiny tasks cost now
`examples/tiny_tasks.rs` on 256 nodes and 4 cores of a busy machine, in CPU seconds: the median and range of
nine alternating runs. The two commits differ in much more than manifests.

| Tasks | 1202b75 | 0c182ae |
| --- | --- | --- |
| Ten million | 6.07 (5.77 to 7.20) | 7.61 (6.72 to 9.05) |
| 256,000 | 2.13 (1.91 to 2.53) | 3.22 (2.78 to 3.50) |

So a task costs about 0.45 µs, up from 0.40, and most of the loss is a fixed 4 ms for each node. A second
series, under more load, gave 6.83 and 9.02 s for ten million. The nodes write to their sockets 40% more
often, and no function stands out in a profile. Having the leader publish all 256 parts itself changed nothing
(8.99 s). The cause has not been found. On 32 nodes, three runs each showed no difference.

## Wrong guesses
- **That a node's pieces belong to the manifest of the same save.** They do until a save may be committed
  without a silent node. That node has written its piece all the same, and would have sent it twice. A
  manifest now names the tasks that were left out.
- **That a pointer is small.** It held the exact set of its tasks, which has a gap for every task that was
  still running: thousands on a large cluster. That is nodes times phases again, in any job that keeps
  its saves. The set is now rounded outwards to 32 stretches. Pieces have the exact sets.
- **That manifests belong beside their packs.** A leader with a bad mount of `runs/` would then hide the work
  of every host, and not only its own.

## What still grows
- `Job::finish` is given every part, so the leader holds them all when it prepares the output. That is
  nodes times the waves of the *last* stage. They are few in a campaign, but many in a job of one stage
  that is far larger than the cluster's memory. The seal also lists a checksum for each MiB of output.
- If saved work lies in over 100,000 spills, those of dead nodes are deleted only when the job ends.
- Epochs that commit nothing lengthen the tail, by one record each.

## In detail

A phase writes one file a host, one for each spill, and a manifest that lists them. They lie in
subfolders, none of which holds much more than a file for each host. Superseded files are deleted as the job
goes. Once it is complete, the state folder holds only records: the log, plans, lists of inputs, receipts, reports and logs, and two empty files for each host of each rerun.
