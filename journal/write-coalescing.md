# Who writes a node's share of a phase

Code: `crates/host/src/write_coalescer.rs` and `node/pack.rs`.

A phase makes one file for each host, its *pack*. At first each node opened that file, wrote its share and synced it. We had counted
files, and took the number of requests to follow. It follows the nodes.

We counted what one MooseFS client sent to its server (`.stats` in the mount) during a campaign of 64 patients, on a rig
of 16 hosts with 32 nodes and one core each. That is the load that a host has among 250. A share was about 4 KB.

| One run each | Phases | Opens | Syncs | Requests | Times 250 hosts |
| --- | --- | --- | --- | --- | --- |
| Each node writes (8c6b4ab) | 6 | 301 | 192 | 1,868 | 467,000 |
| The host writes small shares (50b2ec2) | 5 | 125 | 10 | 954 | 239,000 |

At some 3,000 requests a second, the first would have taken longer than reading the input does. Of those that are left,
about a third open the FASTQ files, and a third follow the links to the shared files, once a node.

A node now hands a share of up to 64 KiB to its host's *write coalescer*, and waits to hear that it is durable. That waits
until every node has come, or for 2 ms for each host in the job, and then opens, writes and syncs once. A lone node never
waits, and 250 hosts wait half a second at worst. Larger shares are written by their nodes as before, so the host never
holds much.

Two options were not built.

- **Sharing only the sync.** A network file system starts on a write at once, and flushes at each close.
- **Fewer reducers for a small wave.** It would save as much, but a small input with a costly reducer would lose cores.

Joining the parts had the same fault: one node opened a host's file once for each of 8,000 parts. It now opens it once.
