# On many machines

**8,000 nodes have run, but on 125 machines of 64 nodes.** No version has run on more than 300 machines. [Earlier versions](scale-earlier.md)
have a page of their own.

Every output below equalled the serial run's. The goals for time are missed, except with sick hosts in one run of three. In two runs, healthy hosts were excluded.

## The machines and the campaign

The hosts were one-core virtual machines of 4 GiB, whose links go through a tunnel on that same core. One MooseFS server held everything, at 800 Mbit/s.
Jobs had `--memory 32MiB --suspect-after 15s`. `bench/scale/cohort` made the campaign: 1,000 patients in 10.5 GB, and an index of 2.0 GB.
Its floor is 127.5 s: 20.2 to read the index, and 107.3 for the reads and the output.

The program was 5bcb259, and dc70b9d in the runs marked *. They differ in one fix to the judge, [below](#healthy-hosts-that-were-excluded).
The summaries are `bench/results/scale-125-hosts*.json`. The archive beside them has every log and record, each job's report, the counters of the server's link,
and the serial runs' checksums. Only the names of the machines and of that link were changed.

Three things were outside our control.

- **These machines were slow.** 40ce9da once took 167 s on 125 such machines. On these it took 178 s, and a build of this version, run next, took 176.
- **Their owner took 32 of them back,** at random moments from the second round on. We replaced 15. So later runs have fewer hosts, and some have faults that we did not plan.
  A lost host's own records are missing.
- **The server's disk was nearly full,** with 1 to 7 GB free. By its source, MooseFS allows one write at a time for each 640 MiB that is free.
  In three runs the last stage's writes crawled while the server's link was idle, and we believe that to be why. We did not prove it.

## The campaign, three times each

![The campaign on 125 hosts](../bench/results/scale-125-hosts.svg)

Times are in seconds, until the last healthy host exited. Ratios are to the floor for calm runs, and to the best calm run for the others.

| Run | Hosts | Time | Ratio | Start | Index | Map | Until sealed | Unplanned |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **No faults.** The goal is 1.15x | | | | | | | | |
| calm1 | 125 | 172.8 | 1.36x | 4.3 | 42.3 | 103.5 | 12.0 | |
| calm2 | 125 | 224.1 | 1.76x | 5.2 | 46.6 | 110.3 | 48.4 | A host lost, and crawling writes |
| calm3* | 121 | 174.9 | 1.37x | 4.4 | 42.3 | 105.4 | 10.6 | |
| **Six sick hosts.** The goal is 1.1x | | | | | | | | |
| sick1 | 125 | 186.2 | **1.08x** | 7.6 | 41.9 | 112.2 | 14.3 | |
| sick2 | 125 | 295.2 | 1.71x | 8.2 | 39.8 | 127.2 | 99.3 | Two hosts lost, and crawling writes |
| sick3* | 121 | 194.4 | 1.12x | 7.5 | 44.2 | 113.3 | 14.7 | |
| **Killed, paused and cut off.** The goal is 1.25x | | | | | | | | |
| faults1 | 125 | 238.6 | 1.38x | 4.1 | 40.5 | 158.6 | 26.8 | |
| faults2* | 121 | 251.3 | 1.45x | 4.2 | 43.9 | 163.7 | 26.2 | Five hosts lost |
| faults3* | 113 | 240.4 | 1.39x | 3.6 | 47.5 | 147.6 | 30.0 | Three lost, and only 45 left to cut off |

The rest of each time is after the seal. The index's time is the slowest host's, and the others begin to map about 5 s sooner.
No node held more than 26 MiB, or had more than 53 peers. In a calm run the engine moved 1.06 times the input and output, and the link 1.2 times, which we put down to what the throttle drops.

### Where a calm run's 45 s over the floor go

| | Seconds | Why |
| --- | --- | --- |
| Starting | 4 | The machines' very first job took 22 s, as with earlier versions. We do not know why |
| The index and the map | 20 | The map runs at the server's rate. While the index loads, the server is half idle |
| Until the seal | 10 | The last wave, the second stage, and writing the output, beyond their share of the floor |
| After the seal | 11 | Reading back and deleting the parts' names 4, the report 2 to 3, the last check 4, and clearing up 2 |

**The index is bound by the hosts' one core.** Each takes in 2 GB and passes on as much, through its tunnel. In `logstep bench allgather` on 914 MB with one node a host,
which took 11.5 s, the median host spent 1.6 s in logstep and 6 s in the tunnel and the kernel, and its hypervisor kept 3 s. At that rate the index takes 25 s, and 30 s with 64 nodes.
We have not explained the rest, but 40ce9da took as long. So these machines could not have met the goal, whatever the rest of the job did.

**The time after the seal has doubled since 40ce9da,** from 5 s, and that takes back most of the 8 s that the map has gained. This version [checks more](last-check.md), and one process does it.
The report now opens each batch of listings once, and is written during the wait for the files' dates. We have no run that shows those two changes apart. More threads would not help:
from one host, deleting 1,000 names took 4.6 s with 16 threads, and 3.9 to 4.6 s with 64.

### Sick hosts

All were sick from the start.

| Host | What became of it |
| --- | --- |
| Links at 2, 20 and 50 Mbit/s | Excluded together after 31 to 33 s, while the index was loading |
| A tenth of a processor | Excluded with them, or after 50 and 58 s |
| Cannot see the reads | Excluded after 51, 90 and 58 s |
| A link that loses 5% | Stayed |

Two blemishes remain.

- **The host at 2 Mbit/s exits late:** 65 s after the others in two runs, and in sick2 it had not exited after 105 s. Counted to its exit, the good runs are 1.45x and 1.50x.
  It reports that it waits for the file system. Probably it goes on fetching the index while it is excluded, which fills its link.
- Excluded hosts that see the seal also try to publish the output, beside the leader. That is safe, but it repeats the work.

### Killed, paused and cut off

| Fault | At | Work went on in a new epoch after |
| --- | --- | --- |
| 10 killed, the leader among them | 45 s | 8 to 11 s |
| 10 paused for 28 s, the new leader among them | 62 s | 20 to 21 s |
| 50 cut off from the others and from storage for 35 s | 107 s | 24 s |

The 66 s that faults1 lost are roughly these.

- **25 s while the leader was paused.** The reserve of tasks kept the server busy through the cut, but not here, a few seconds after the first tasks were dealt.
- **11 s to read again** for the 1,466 tasks that were lost.
- **15 s at the other epochs.** Hosts came back from the cut in two groups, since MooseFS's clients reconnect at different times.
- **15 s before the seal,** where the second stage took three waves, and not one.

### Healthy hosts that were excluded

- **In calm2, two,** for lacking 2% and 9% of the index. A lost host had caused an epoch late in the loading, and the judge's clock began again with it.
  So it held a lag of 5 s against a few seconds of loading, and not against 40. That is mended (1cb56ca). A host was lost during the loading of a later run too, and nobody was excluded.
- **In sick2, two,** for writing at 0.2 MB/s where most hosts wrote at 2.7. That was the crawling server, which serves some writers and starves others. They passed their trials 11 s later. This can happen again.
- In a trial run before these, a healthy host was *dropped* for 20 s. See [membership.md](membership.md). It did not recur.

## Once each

| Run | Hosts | Result | Goal |
| --- | --- | --- | --- |
| Four gzip pairs of 1.2 GB with `--cram`, a third of the reads in a hot region, one node a host | 118 | Traffic **1.30x** input + output, or 1.41x on the link. 128 s | 1.5x: met |
| The server not throttled, one node a host* | 116 | 81 s: 37 for the index, and 32 for the map, of which about 12 were the wait for three lost hosts | |
| The server killed at 91 s, and started again 20 s later* | 109 | 206 s, or 33 s more than calm. It cost no epoch. One host was lost before | |
| 1 GB of lines on 864 nodes of 32 MiB, with even keys* | 108 | 61.1 s | |
| with 50 times the mean in a 64th of the keys' range* | 108 | 60.9 s. The fullest reducer had 1.17 times the mean | |
| with one key of 48 MB, 42 times the mean* | 108 | 63.5 s. Only that key was spilled, and no node held over 18 MiB | |

A first unthrottled run (fast1, of 5bcb259) took 295 s: its writes crawled for over three minutes. For the three runs on lines, we gave the server a second disk, in memory.

**The shuffle,** over the better of the bare-socket exchanges that we ran. The aim is 1.2x.

| Bytes a pair | 7,296 nodes of 32 MiB | Bare sockets | Ratio | 1,888 nodes of 128 MiB | Bare sockets | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 1.65 s | 1.27 | 1.30 | 0.24 s | 0.19 | 1.31 |
| 256 | 6.44 | 5.53 | **1.17** | 0.68 | 0.47 | 1.44 |
| 2 KiB | 55.4 | 32.3 | 1.71 | 2.35 | 1.97 | **1.19** |
| 16 KiB | not run | | | 16.3 | 19.2 | **0.85** |

The first two figures of 7,296 nodes are medians of three, and the rest are single exchanges. At 256 B the second version took 1.9x. At 2 KiB these nodes send 45 times the messages of bare sockets,
because [their frames are small](small-frames.md). 16 KiB among 7,296 nodes would have taken ten minutes, and machines were being lost every minute.

## Other runs of this version

`scale-125-hosts-earlier.json` has a trial round, before the last fixes: 198 s calm on cold machines and 176 s on warm ones, 203 s with sick hosts, and 234 s with faults.
The last is spoilt, since we started it while one host was still in the run before.

## More machines

This version has run on no more than 125 machines, since no more were to be had.

## The real campaign

`bench/scale/model` estimates it: 1 PB of gzip in 1,000 patients, on 8,000 hosts of 32 cores, 100 GB and 10 Gbit/s, with storage that reads and writes 100 GB/s.
The time is the index, 25 s for the start and the end, and the slowest of storage, the cores and the links. Sizes are [those of real HiSeq reads](dry-run.md).
CPU time is that of [a made-up whole genome](whole-genome.md): 87 core-seconds a GB, and about twice that with `--cram`.

| Input | `--cram` | Traffic over input | Hours | Limit | Fewest hosts | By cores, links, memory |
| --- | --- | --- | --- | --- | --- | --- |
| Task-sized files | no | 1.06 | 2.9 | storage | 232 | 232, 110, 9 |
| Task-sized files | yes | 1.90 | 5.3 | storage | 366 | 366, 213, 52 |
| Gzip pairs, kept in memory | no | 1.06 | 2.9 | storage | 274 | 261, 110, 274 |
| Gzip pairs, kept in memory | yes | 1.90 | 5.3 | storage | 2520 | 386, 213, 2520 |
| Gzip pairs, saved | no | 1.32 | 3.7 | storage | 209 | 209, 104, 8 |
| Gzip pairs, saved | yes | 3.52 | 9.8 | storage | 184 | 184, 143, 47 |

- **Storage is the limit in every row.** The cores need 6 minutes, or 12 with `--cram`. So a few hundred hosts are as fast as 8,000.
- **`--cram` costs its two crossings of storage,** the write and the last check. With binned qualities the files are smaller, and it takes 3.9 hours (`--binned`).
- **Large gzip pairs need a long `--save-every`.** One pair gets 128 threads, so a terabyte takes 11 minutes or more, and some 65 patients are open at once to keep storage busy.
  With the default of a minute their pairs are saved, and read back unless the nodes can keep copies. The last two rows assume that they cannot.
  This follows from the scheduler's rules: no pair has run on more than about a hundred cores.
- **Failures are left out.** On the runs above a host that is killed costs 8 to 11 s, and one that falls silent up to 25 s. One of those every hour is under 1%.

**The model's error.** Only the 25 s were fitted to these runs. A host's link is taken to be the 80 MB/s of the allgather above, and the unthrottled server's rate is the best that it showed.

| Run | Limit | Model, s | Measured | Error | Traffic over input | Measured |
| --- | --- | --- | --- | --- | --- | --- |
| calm1 | storage | 165 | 173 | -5% | 1.09 | 1.07 |
| calm2 | storage | 165 | 224 | -26% | 1.09 | 1.07 |
| cram1 | storage | 117 | 128 | -9% | 1.42 | 1.62 |
| calm3 | storage | 165 | 175 | -6% | 1.09 | 1.07 |
| fast1 | storage | 76 | 295 | -74% | 1.09 | 1.26 |
| fast2 | storage | 75 | 81 | -8% | 1.09 | 1.08 |

So where nothing crawled it is 5% to 9% short, mostly in the index. These runs are 100,000 times smaller than the campaign, and in none of them were the cores or the memory the limit.
So the hours are better founded than the fewest hosts, which also leave out the processor time of a file system's client.
