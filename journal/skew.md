# Skew, and the memory limit

The figures are of the first version, before 1202b75, in which [every tick waited for a slow node](silent-hosts.md).
Parking is in `crates/node/src/parking.rs`.

All on 64 nodes unless noted, with each node's private resident memory read from `/proc` by another
process. Every output was checked. Times are from a 32-core virtual machine that ran nothing else,
but for those marked as crowded.

## The giant key

One key holds 780 MB of a 1 GB job: 50 times the mean share, and 23 times a node's 32 MiB.

- **Spill at the reducer.** The key goes through the shuffle. Its reducer writes a run whenever its
  inbox is full, and merges them back. One node receives, merges and writes every byte, and every
  sender waits for it.
- **Park at the senders** (5530020). The leader sees the key in its sample. All senders at once write
  their shares to storage, and send the reducer a ticket. It reads those runs in one merge.

| Seconds | Spill | Park |
| --- | --- | --- |
| Local disk | 6.52, 4.33, 4.20 | **3.00, 2.27, 2.15** |
| Local disk, crowded | 11.9, 14.3, 17.3 | 6.0, 6.0, 12.9 |
| A 200 MB job, on four hosts and a file server at 800 Mbit/s, crowded | 7.89, 6.82, 6.72 | 7.01, 6.72, 7.17 |

Parking is twice as fast where storage is quick. Where storage is the limit they tie, since both
write the key once and read it once. Parking is the rule from 9a96ebc on; its parent spills.

It costs a file for each sender and giant key, which many giants would turn into N squared small
files. So a key is parked only if it has 2 MiB for each node. That bound is reasoned, not measured.
The inbox can still spill, as it must for a lighter key or a wrong sample.

Not built: streaming the key to its reducer in slices. It would save the trip through storage for
values that are in memory, but every node would wait in the shuffle while one reducer works.

## The four cases

`bench/skew`. The limit is `--memory` plus 48 MiB.

| Case | Seconds | Without the skew | Worst ratio | Goal | Fullest node |
| --- | --- | --- | --- | --- | --- |
| Giant key | 4.62, 2.29, 2.38 | | | | 22 of 80 MiB |
| The same, each node in a cgroup | 2.66, 2.65, 2.37 | | | | 26 of 80 MiB |
| Hot range of keys, 2 GB | 1.42, 1.65, 1.50 | 1.55, 1.45, 1.45 | 1.14 | 1.25 | 0.42 of the limit |
| Campaign with a hot region, 16 x 2 Mb | 3.95, 4.02, 4.15 | 4.16, 4.06, 4.45 | 0.99 | 1.5 | 21 of 304 MiB |
| One node at a tenth of its speed, 16 x 6 Mb | 11.29, 10.86, 10.46 | 10.73, 10.57, 10.05 | 1.05 | 1.2 | |

In the hot range the busiest reducer got 1.03 times the mean, against a goal of 1.5. These inputs
are smaller than the script's defaults, and the VCFs were compared with a one-node run's.

Other runs missed, or were cut short:

- **Hot range without a warm-up:** 2.29, 1.70 and 1.72 s against 1.66, 1.83 and 1.65, so 1.38 at
  worst. At 4 GB the only round that finished took 14.3 s against 5.3. Each time the slow run was the
  first on new data, as with the giant key, and probably paid for fresh pages. The hot range and the
  slow node above follow one untimed run, as the script now does.
- **Hot range at 4 GB, after a warm-up:** 5.29, 4.77 and 8.51 s against 10.11, 5.79 and 4.36. The
  median ratio is 0.82 and the worst 1.95, a miss. The busiest reducer got 1.05 times the mean. This
  job writes 8 GB, and its time varies twofold whatever the keys. We have not found why.
- **The slow node in a 4 s campaign:** 4.97, 5.17 and 4.94 s against 4.43, 4.38 and 3.66, so 1.35 at
  worst. The loss is about half a second in the long campaign too. A stopped node holds up every
  tick, and the last waves are a chain of ticks with no map to hide them.

## Against 40ce9da

`bench/skew --baseline OLD` at bc4a6a6, in three alternating rounds with 40ce9da on a quiet 32-core machine. The raw results were not kept.
All eight cases took 0.85 to 0.95 times as long as they did. A slow node costs 1.12x, and 1.22x in the worst round, which **misses** its goal of 1.2x.
Nodes of 32 MiB used at most 40 of the 80 MiB that they are allowed.

## Holding the limit

Left alone, glibc gives each thread an arena, and lets each keep twice the largest block ever freed.
Two changes were made on that reasoning, before any overrun was seen. Runs and inboxes are mappings
that go back to the kernel whole, and `allocator.rs` bounds the arenas and what they keep.

`bench/memory`, one run of each, on a crowded machine:

| Case | `--memory` | Fullest node, MiB | In a cgroup |
| --- | --- | --- | --- |
| 32 threads a node and a combiner, 2 GB | 32 MiB | 38 | 41 |
| Tasks of 256 MB each | 32 MiB | 16 | 16 |
| Keys and values of 8 MiB | 32 MiB | 13 | 13 |
| Keys and values of 256 MiB | 1 GiB | 473 | 473 |
| Ten times the memory, **on 8 nodes** (at 64 it needs 86 GB of disk) | 32 MiB | 31 | 29 |

With the state folder in `/dev/shm`, the cgroups killed their nodes: a file there is memory, and is
charged to whoever wrote it.

A gap, by arithmetic and not yet by test: large pairs are held outside the budget's fixed shares.
A Rust reducer that calls `next_key` holds a large key twice. With a key of a quarter of the budget,
on a node whose shares are full as well, that could pass the limit.
