# Earlier versions on many machines

This page is history: the present tense is that of each version. [scale.md](scale.md) has the present engine, and describes the machines.
Since the first version, [tasks are dealt while a host is silent](silent-hosts.md), [the nodes list the input](listing.md), and
[the log has manifests and snapshots](manifests.md). The steps before these were [a simulator](first-simulator.md) and [many nodes on one machine](many-on-one-machine.md).

The first version's figures up to 300 hosts, and `bench/results/scale.json`, are copied from what the runs printed, since the logs were lost.
Most are of one or two runs, with 8 nodes a host, on commits between 80f637b and 17a9abe.

## An early build of the third version, on 50 hosts

A request for 126 machines got none, and one for 51 was met. There was time for four runs of f1de494, in the order below.
They led to two changes: slow loaders [leave together](sick-hosts.md), and a job that waits for storage keeps [a reserve of tasks](silent-hosts.md).

Each host had 64 nodes, 3,200 in all, with `--memory 32MiB --suspect-after 15s`. The server had 800 Mbit/s.
`bench/scale/cohort` made the campaign: 1,000 patients in 10.5 GB, and an index of 2.0 GB. The floor is 127.5 s: 20.2 for
the index, and 107.3 for the reads and the output. **Every VCF equalled the serial run's, and no healthy host was excluded
or dropped. Every goal for time was missed.**

| Run | Until the last host ended | Goal | Start | Index | Map | Until sealed | After the seal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No faults | 171.4 s, 1.34x the floor | 1.15x | 18.4 | 26.9 | 108.5 | 8.4 | 9.2 |
| Six sick hosts | 212.4 s, 1.37x the better calm run | 1.1x | 4.8 | 60.8 | 118.2 | 11.3 | 17.4 |
| 4 killed, 4 paused, 20 cut off | 234.9 s, 1.51x the better calm run | 1.25x | 2.3 | 25.6 | 141.4 | 15.9 | 49.7 |
| No faults | 155.4 s, 1.22x the floor | 1.15x | 2.6 | 26.5 | 109.0 | 8.0 | 9.2 |

The leader said "complete" after 204.4 s with sick hosts (1.32x), and after 192.9 s with faults (1.24x). In each, one host
ended later. The index's time is that of the slowest host that loaded it. In the sick run the others began to map after 31 s.

The summary is `bench/results/scale-fifty-hosts.json`. The archive beside it has every host's log and record, each job's report,
and the counters of the server's link. Only the names of the machines and of that link were changed.

### Where a calm run's 28 s over the floor go
- **2.6 s to start.** The first run on the fresh machines took 18 s. Earlier versions were slow the first time too, and we do not know why.
- **6.3 s in loading the index,** as before. No task runs and no source is listed until it has arrived.
- **About 3 s in the map,** whose reads take 105.5 s. It was 10 s on 125 hosts.
- **8 s until the seal,** of which writing the output accounts for 1.8 s of the floor: 1.3 for the last wave, 3.5 for the second
  stage, and 3.2 for the output.
- **9.2 s after the seal.** The report appeared after 3.8 s, the output 4.6 s later, and the work was deleted in 0.5 s. In
  `put_in_place`, one process deletes the parts' names, writes the report and inspects the files before it renames the folder.
  We watched the folder, and did not profile those steps. This is the largest piece, and all other hosts are idle in it.

### Six sick hosts
All were sick from the start. They are 12% of these hosts, where they would be 5% of 125.

| Host | What became of it |
| --- | --- |
| A link at 20 Mbit/s | Dropped by membership at 29 s, while the index was loading. It never rejoined, and no reason was given |
| Cannot see the reads | Excluded at 40 s, 4 s after the map began. It exited with status 1, naming the file |
| A link at 2 Mbit/s | Excluded at 47 s. It ended 8 s after the leader |
| A link at 50 Mbit/s | Excluded at 84 s, for lack of the index |
| A tenth of a processor | **Excluded only at 169 s,** as a host that keeps being paused. It was slowed by stopping it for 90 ms in every 100 |
| A link that loses 5% | Stayed |

They went one at a time, where [the judge](sick-hosts.md) means to exclude them together. That took six new epochs, of which one, at 66 s,
changed no member, and the log does not say why. After the four between 40 and 84 s, the nodes took 5 to 7 s to report. The time allowed
for loading the index seems to start again with each epoch: the verdict at 84 s says "after 12 s, and most hosts had them after 1 s".
No wave ended until the slow processor had gone, so the job wrote 2.5 GB where a calm one writes 0.6.

### Killed, paused and cut off
These are the same shares of the hosts as 10, 10 and 50 of 125. The killed hosts included the leader's.

| Fault | At | Work went on in a new epoch after |
| --- | --- | --- |
| 4 killed | 45 s | 2.4 s |
| 4 paused for 28 s | 62 s | 20.8 s |
| 20 cut off from the others and from storage for 35 s | 106 s | 19.4 s |

Tasks were dealt during each silence, and 1,108 of 13,918 were run again. Of the 20, 16 came back, in two epochs. Three were
still waiting to join when the job ended, and restarted seven of their nodes that had fallen silent. **One said that it would
try to rejoin, then said nothing for 93 s, and exited with status 0, 42 s after the job was complete.** We suspect a call to MooseFS that
the cut left hanging, but have no evidence.

## The second version, on 16 hosts

A request for 126 machines got none.

These are single runs of b347971, with 8 nodes a host and the server at 400 Mbit/s. The campaign has 200 patients in
2.1 GB, and an index of 311 MB. Its floor is 49 s of storage. The results are `bench/results/scale-sick-hosts.json`.

| Run | Until the output appeared | Until the last host ended | Index on every host | Read from storage |
| --- | --- | --- | --- | --- |
| No faults | 65.8 s | 66.2 s | 7.8 s | 2.44 GB |
| One link at 2 Mbit/s, one losing 5%, and a host that cannot see the reads | 60.9 s | 66.8 s | 7.2 s | 2.43 GB |
| Two hosts killed, the leader's among them, and two paused for 28 s | 73.6 s | 89.1 s | 7.5 s | |
| Ten million tiny tasks, each counted once | 2.7 s | 3.2 s | | |

Each VCF had the serial run's bytes. The slow host and the blind one were excluded within 18 s, and named with their reasons.

Two things flatter the sick run. The first run took 8.4 s to join where the others took under one, and we do not know why.
And storage was the limit, so losing a host's core cost nothing. Where the cores are the limit, three sick hosts
cost that version far too much, which led to [one judge](sick-hosts.md).

## The first version, on 16 hosts: faults

A campaign of 48 patients, the server at 200 Mbit/s, `--suspect-after 4s`. In two minutes: three
hosts cut off with the leader, the next leader paused, the next one's power cut, a host destroyed,
the server killed and restarted, a one-way cut, and the leader cut from storage. The VCF equalled
the serial run's both times, but the first run was slow, for two reasons.

- **Readers swamped the server.** See [throttle.md](throttle.md).
- **One dead leader took eight more with it.** It was cut off in the middle of writing the heartbeat
  file, and MooseFS kept that file locked for two minutes. Each next leader blocked on it. Its
  storage probe opened the same file, so it was dropped as cut off from storage. Now each epoch's
  heartbeat is a new file, and the probe asks for a name that does not exist.

In the second run a new epoch opened 4 to 6 s after each pause or cut between hosts, and 8 s after
the cut from storage, where the goal is 7. Evicted hosts were slow to get back in, because waves
followed each other with no gap. That was mended afterwards.

**Power cuts with the state on the machine's own disk** (`bench/scale/power-cut`): five cuts on each
of 16 machines. No announced phase was missing, and all 187 outputs checked after a cut were right.

## The first version, on 128 hosts

![The shuffle by block size](../bench/results/scale-shuffle.svg)

| Bytes a pair | `auto`, two launches | Its rounds | Bare sockets, best radix | Ratio | Direct |
| --- | --- | --- | --- | --- | --- |
| 16 | 0.051, 0.057 s | 8x6x5x5 | 0.051 | 1.0, 1.1 | |
| 256 | 0.093, 0.092 | 8x12x11 | 0.086 | 1.1, 1.1 | 1.26 |
| 2 KiB | 0.43, 0.58 | 8x128 | 0.45 | 1.0, 1.3 | |
| 8 KiB | 1.48, 1.60 | 8x128 | 1.00 | 1.5, **1.6** | 6.0 |
| 32 KiB | 5.6 | 8x128 | 6.1 | 0.9 | 23.3 |
| 128 KiB | 21.3 | 8x128 | did not finish | | |

The goal of 1.5 is missed at 8 KiB. Neither fixed radix that we tried beat `auto` by more than 3%.
Direct won nowhere; its 1,023 links share one node's buffers, so it sends many small frames. More
machines were being added during the second launch and the direct one.

**The 2 GB index** reached every host in 23.0, 23.2 and 24.7 s, against a floor of 20.4 s: at most
1.21x. The engine counted each byte read once. A file of 8 MiB took 0.21 s, and 31.2 s when every
node read it.

**The campaign:** 1,000 patients, 20 Gbases in 10.5 GB, that index, and a region at 50x the depth.
Every VCF equalled the serial run's. Storage traffic was 1.02x the input, index and output.

| Server | Floor | Until sealed | Until the command ends | Goal 1.3x |
| --- | --- | --- | --- | --- |
| 800 Mbit/s | 126 s | 169.5, 161.0 s | 176.6, 166.3 s | **missed**: 1.40x, 1.32x |
| Not throttled | 71 to 78 s | 107.2 s | 111.9 s | **missed**: 1.4x to 1.6x |

The second floor is 58 s of alignment, and the index at 0.8 to 1.3 Gbit/s; the link was not measured
apart. What broke:

- **Planning took 20 s**, five requests for each of 27,792 files, while every host waited. One
  request a file made it 8 s. Only the unthrottled run has that fix. It is now
  [under 2 s](planning.md).
- **Three healthy hosts were dropped** in the first run. See "A wrong guess" in
  [throttle.md](throttle.md).
- With the cores as the limit, the map took 1.27x the alignment's CPU time. The FUSE client and the
  tunnel run on the same core.
- Writing the report and deleting the runs takes 4 to 7 s after the seal.

Ten million tiny tasks took 1.6 s on 128 nodes and 5.5 s on 1,024. Their output was not checked here.

## The first version, on 300 hosts

![The campaign](../bench/results/scale-campaign.svg)

The same campaign on 2,403 nodes, with `--suspect-after 15s`. All had joined 10 s after the launch,
and had the index 24.6 s later. No node sent to more than 130 peers, or saw itself hold more than
16 MiB. No healthy host was dropped, and the VCF equalled the serial run's.

| Fault | Work went on after |
| --- | --- |
| 10 hosts killed | 2.6 s |
| 10 paused for 28 s | 17.4 s |
| 50 cut off for 35 s | 18.3 s |

It took 209 s, 1.26x the better fault-free run on 128 hosts; storage is the limit in both. The
fault-free run on 300 was lost. No phase was saved for 110 s, because each epoch restarted the clock
for the next wave. Work now keeps its age ([recovery.md](recovery.md)).

## The first version, on 8,000 nodes and 125 hosts

The raw results are `bench/results/scale-many-machines.json`. Jobs had `--memory 32MiB --suspect-after 15s`, and the
server 800 Mbit/s. With 64 nodes on a core, this is harder than 999 hosts on the cores, and easier on membership, the
allgather and the server's connections. It shows nothing about those beyond 300 hosts.

![Time against node count](../bench/results/scale-many-machines.svg)

| | Goal | Measured |
| --- | --- | --- |
| All joined, after the last launch | 60 s | 2.1 s at most |
| Peers | 150 | 53 at most; no healthy node dropped |
| The index | 1.5x, served 1.05x | 24.9 s, 1.22x; 1.03x by the link's counters; one copy a host |
| Messages at 16 B | a million | 558,250. Direct is refused: 7,999 links need 18.7 MB of 8.4 |
| The campaign | 1.5x its floor of 126 s | 167 s, **1.33x**, or 120 million bases a second. Earlier builds: 173 and 201 s |
| A node's memory | 80 MiB | 64 MiB at most |
| Work goes on after 10 hosts are killed, 10 paused, 50 cut off | 30 s | 4.3, 18.8 and 18.1 s |
| The campaign with those faults | 1.5x | 252 s, **1.51x: missed**. Earlier builds: a failure at 246 s, and 279 s |
| Ten million tiny tasks | once each | once each, in 31.5 s, of which 7.3 s until the seal |

Every finished VCF equalled the serial run's. The faults took 56% of these hosts, where they would take 7% of 999. On
1,000 nodes of the same hosts the campaign took 143 s, 1.14x. Each figure is of one run of its build.

| Bytes a pair | `auto` | Bare sockets, 64x12x11 | 64x125 | Over the better |
| --- | --- | --- | --- | --- |
| 16 | 0.93 s (worst of three 1.42) | 0.83 | 3.2 | 1.12 |
| 256 | 4.8 (6.0) | 3.7 | 3.8 | 1.27 |
| 2 KiB | 32.8 | 25.9 | 86.9 | 1.27 |
| 16 KiB | 219 | 190 | not run | 1.15 |

`auto` took [gateways](gateways.md), for which the floor has no counterpart, so the true floor may be lower. In a
campaign the server's link counted 1.18 times the bytes that the engine read. We suppose that it resends what the throttle drops.

What broke:

- **32 nodes on a core aligned at half speed,** in a rehearsal on 16 hosts. See [huge-pages.md](huge-pages.md).
- **Two hosts raced to create the VCF,** and MooseFS told the loser that it existed. That failed the first run with faults
  at its very end. An open that fails so is now repeated.
- **Our first cure for that cost 31 s.** With the leader creating the file, the two hosts that filled it stalled in both
  runs, we think on the lock of one 64 MiB chunk. Now no two write within one, and the stall was gone in three runs.
- **Hosts came back from the cut in up to nine epochs,** each costing a few seconds. Letting them in together, and dealing tasks while
  a host is silent ([planning.md](planning.md)), were where the missed 1.5x lay. Both were built later.
- **An output of 8,000 small parts took 24 s after its seal,** in requests from the one leader. [The last check](last-check.md#thousands-of-parts) has changed since, and that job has not been timed again.
