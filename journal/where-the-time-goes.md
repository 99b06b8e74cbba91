# Where the time goes

[Later runs on 499 machines](499-machines.md) have a page of their own, and correct two of this one's guesses.

**At ae950e03, 8,000 nodes on 250 machines took 279 and 292 s, which is 1.5 to 1.6 times the floor.** The goal of 1.15 is missed. d4768b8f took 308 s, and d638dbd3 376 s.
**With a host lost every 5 s they took 238 and 265 s, and storage received hardly more.** So both goals for losses are met there. Four large patients took 1.24 times their calm run, against a goal of 1.2.
The time now goes to the index, and to a map that leaves a quarter of the server's link idle. The runs of [d4768b8f](#with-teams-revisions-and-errands) and [d638dbd3](#the-question-at-d638dbd3) are further down.

## With teams of several

The question was written before any machine was borrowed:

> On 250 machines with 8,000 nodes, d4768b8f took 1.67 times the floor when calm. With a loss every 5 s it took 2.3 times as long, and sent storage 3.5 times as much. The goals are 1.15, 1.2 and 2.
> With teams of several, saves that outlive a revision, errands dealt across hosts and a shared last check, do those goals hold on real machines, and where does the time still go?
> And do four large patients, which d638dbd3 never finished with a loss every 5 s, now end? One machine cannot tell, since its hosts starve each other and pay nothing for a link or a request.

The program was ae950e03's release build, and the cohort, the options and the server were [as before](#what-ran). The server had 18 GB or more free.
These machines were faster than d4768b8f's: the median one deflated 31 to 35 MB/s, where it had been 27. So part of the calm gain may be theirs.
**All six outputs equalled the serial run's,** in the VCF, `qc.tsv` and every CRAM and gVCF. Every host that was not killed or paused exited with 0, and none was excluded.

### A thousand small patients

The columns are in the order of the runs. Hosts were killed and paused in turn, and none came back. The first run with losses had d4768b8f's victims, and the second had new ones.

| | Calm | A loss every 5 s | Calm again | Losses again |
| --- | --- | --- | --- | --- |
| Hosts lost | 0 | 47 | 0 | 52 |
| **Time,** until the last had exited | **279 s** | **238 s** | **292 s** | **265 s** |
| Over the limit of 126 s | 2.22x | 1.90x | 2.32x | 2.11x |
| Over the floor of 182 s. The goal when calm is 1.15x | **1.53x** | 1.31x | **1.60x** | 1.45x |
| Over the better calm run. The goal is 1.2x | | **0.85x** | | **0.95x** |
| GB that the server received. The goal is 2x calm | 3.4 | **3.5** | 3.4 | **3.5** |
| GB that it sent | 16.7 | 18.2 | 16.9 | 18.2 |
| Seconds until the first epoch | 16 | 7 | 6 | 13 |
| Then until the map begins. The server needs 20 | 51 | 41 | 39 | 49 |
| Until the last input is read. It needs 105 | 147 | 122 | 153 | 136 |
| Until the last stage is committed | 15 | 42 | 17 | 32 |
| Until the seal. In these two rows it needs 28, to read the output back | 36 | 17 | 49 | 20 |
| Until the last exit | 14 | 9 | 28 | 15 |
| The server's link was busy in the map | 73% | 97% | 74% | 87% |

What had stood in the way is gone:

- **Teams reduced all 1,000 samples in every run,** where they had reduced 211. Only the last stage takes all nodes.
- **A loss no longer stops the map.** At d4768b8f it stood still for 108 s, while the server received 7.9 GB.
- **Under losses the last stage ran on 23 machines,** in 27 s or less and beside the reading back. It had taken 207 s.
- **The last check is passed 5 s after the seal,** and 13 s in the second calm run. It had taken over 20 s when calm, and 53 s under losses.

The changes ran only together, so we cannot say what each gains by itself.

**Losses do not make a job faster, as far as we know.** We had expected them to cost a fifth. The calm runs lost more in the map than the losses cost, and we can explain that for only one of them.
Two runs of each are few. They are also kind in two ways: the machines compute for 1% of the time, so lost cores cost nothing, and the leader was lost only once in each, before the map began.

### Four large patients

These are `bench/scale/large-pairs SHARED large 4 20` on a genome of 100 Mb, which is 3.9 GB. Each machine had one node of `--memory 2GiB`. Each figure is of one run, and d638dbd3's were on other machines.

| | Calm | A loss every 5 s | d638dbd3, calm | d638dbd3, a loss every 5 s |
| --- | --- | --- | --- | --- |
| **Time** | **80 s** | **100 s,** with 19 hosts lost | 94 s | Given up at 330 s, with no task saved |
| Against the goals of 1.15x and 1.2x | **1.26x** the floor of 64 s | **1.24x** calm | 1.44x | |
| GB that the server received | 1.3 | 1.5 | 1.4 | 25.8 |

Both goals for time are missed. When calm, each patient had a team of 16 to 26 hosts, and the link was 97% busy in the map. The rest is 10 s before the map, and 12 s at the end with the link all but idle.
With losses, **the leader's pause cost 15 of the 20 s.** It came at 30 s, the dealt tasks had been read by 33 s, and the next epoch opened at 49 s. That follows from `--suspect-after 15s`.

### What to mend first

1. **The map loses 42 to 48 s when calm, and we suspect [the throttle](throttle.md).** It judges the server by one thread's requests on the leader's host, so it takes that host's delays for the server's.
   In the second calm run the hypervisor took 37% to 48% of the leader's core from 152 s to 200 s, and the input fell to between 25 and 55 MB/s. That run's slow ending also had a starved leader.
   In the first the leader had its core, yet the server's rate rose and fell between 44 and 120 MB/s about every 30 s. We do not know why, nor why the runs with losses were spared.
   The window was not recorded, so none of this is proved. Record it first. Then try a probe on several hosts, and take the least delay.
2. **The index takes 39 to 51 s, where the server needs 20.** As before, the hosts' one core is full: 70% goes to links, and a fifth or more to the hypervisor. The goal allows 27 s in all, so these machines can hardly meet it.
3. **The link is all but idle for 8 to 16 s between the reading back and the joins.** Reading the notes [64 at a time](errands.md#after-250-machines) has not removed that.
4. **Hosts exit 4 to 15 s after the last check,** when the output is already in place.
5. **The first epoch opens after 6 to 16 s.** In the first run the others began without host 0, which had proposed first. It joined at 60 s, in a second epoch, and the map began 7 s after that.

In each run of small patients, 8 to 28 tasks took over 16 s. The logs show such tasks only at the start of the map. We did not find the cause.

A seventh run was stopped in its first minute, and has no records: we had enlarged the server's disk in memory, and MooseFS took that disk out of use. The server was restarted before the two runs marked "again".
Other rates of loss, a job bound by cores, and more than 250 machines were not run.

`bench/scale/table` prints each run's phases, tails and requests from these records, in which only the names of the machines, of the link and of the shared folder were changed:

    bench/scale/table bench/results/time-250-hosts-several.tar.xz calm/1-campaign_cohort --server-mbit 800

The other runs are `losses/1-faults_cohort`, `calm-again/1-campaign_cohort`, `losses-again/1-faults_cohort`, `large-calm/1-campaign_large` and `large-losses/1-faults_large`.

## With teams, revisions and errands

**At d4768b8f the calm run took 308 s, which is 2.45 times the limit. With a host lost every 5 s it took 720 s,** and storage received 3.5 times as much.
The two largest causes were a last stage that was dealt to one host, and saves that each loss began again.

The question was written before any machine was borrowed:

> [Teams of one](teams.md), [revisions](teams.md#revisions) and [errands](errands.md) have never run on real machines. On 250 machines with 8,000 nodes, d638dbd3 took 376 s when calm, and did not end with a loss every 30 s.
> Does the same campaign now end with a loss every 5 s, at what cost over a calm run, and where does the time go? One machine cannot tell, since its hosts starve each other.

The program was d4768b8f's release build, and the cohort, the options and the kind of machine were [as before](#what-ran). Nine machines in ten deflated between 17 and 37 MB/s.
The server had a disk beside its memory this time, with 20 GB or more free in all. Each figure is of one run, and the versions ran on different machines.
**Both outputs equalled the serial run's,** in the VCF, `qc.tsv` and every CRAM and gVCF. That run was of the same code, in the dev profile.

Hosts were killed and paused in turn, and none came back. So 143 of the 250 were lost, among them the leader at 10 s and the next at 520 s.

| | Calm | A loss every 5 s |
| --- | --- | --- |
| Machines | 250, with 8,000 nodes | 250, with 8,000 nodes |
| Their exits | 250 with `0` | 140 killed, 107 with `0`, 3 still paused |
| **Time,** until the last had exited | **308 s** | **720 s** |
| **The limit:** the longer of the next two | **126 s** | **126 s** |
| The server sends the index and the input | 12.6 GB, 126 s | 12.6 GB, 126 s |
| Meanwhile it receives the output | 2.9 GB, 29 s | 2.9 GB, 29 s |
| **Time over the limit** | **2.45x** | **5.73x** |
| The floor: index, input and twice the output | 184 s, 1.67x | 184 s, 3.91x |
| The server really sent | 16.7 GB, 167 s | 21.2 GB, 212 s |
| And received | 3.6 GB, 36 s | 12.7 GB, 127 s |
| Epochs, waves | 1, 27 | 12, 191 |

All computing, spread evenly, is 8 s of the calm run.

### The calm run

The columns are [as below](#phases). Teams' stages overlap, so the rows of stages 1 and 2 show only their last waves, which were of all nodes.

| Phase | Machines | Half, s | 90% | Last | Tail | Computing | Sending | Storage | Stolen | Waiting | Mostly for | Server's link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 250 | 7.4 | 7.5 | 7.6 | 0.1 | 0% | 15% | 4% | 7% | 73% | the first epoch 73% | 1% |
| Index | 250 | 50.5 | 50.6 | 57.4 | 6.8 | 0% | 70% | 2% | 24% | 2% |  | 48% |
| Map | 250 | 204.3 | 206.1 | 206.8 | 0.7 | 5% | 16% | 14% | 7% | 56% | its turn at the busy server 29%; tasks or the next wave 10% | 74% |
| Stage 1 | 250 | 231.9 | 232.0 | 232.5 | 0.5 | 2% | 19% | 12% | 7% | 58% | pairs from its peers 24%; others' writes, and the commit 14% | 48% |
| Stage 2 | 250 | 237.5 | 237.6 | 238.0 | 0.5 | 2% | 23% | 14% | 7% | 52% | others' writes, and the commit 26%; pairs from its peers 10% | 52% |
| Stage 3 | 250 | 249.8 | 249.9 | 251.1 | 1.2 | 1% | 19% | 40% | 7% | 32% | others' reducers 15%; others' writes, and the commit 7% | 52% |
| Output | 250 | 275.0 | 277.5 | 279.1 | 1.6 | 0% | 16% | 9% | 7% | 66% | tasks or the next wave 41%; its turn at the busy server 16% | 46% |
| Exit | 250 | 307.4 | 307.5 | 307.8 | 0.3 | 0% | 16% | 2% | 7% | 73% | the last check 71% | 2% |
| **All** |  |  |  |  |  | 3% | 24% | 12% | 9% | 51% | its turn at the busy server 17%; tasks or the next wave 9% | 54% |

| The last 1% of | The very last | Speed, MB/s | Computing, s | Sending, s | Storage, s | Stolen, s | Their time after the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 209 | 23.3 (27.1) | 0.0 (0.0) | 1.1 (1.0) | 0.3 (0.3) | 0.1 (0.2) | sending 61%; the index from its peers 21%; taken by the hypervisor 11% |
| Index | 193 | 21.0 (27.1) | 0.0 (0.0) | 34.4 (30.3) | 1.3 (0.8) | 12.7 (10.5) | sending 68%; taken by the hypervisor 26% |
| Map | 226 | 25.2 (27.1) | 11.6 (5.9) | 28.1 (23.8) | 19.0 (18.4) | 20.1 (6.2) | sending 37%; taken by the hypervisor 34%; in calls to storage 11% |
| Stage 1 | 249 | 26.4 (27.1) | 1.8 (0.5) | 9.4 (4.6) | 5.2 (3.0) | 3.3 (1.0) | sending 37%; computing 30%; taken by the hypervisor 20% |
| Stage 2 | 207 | 20.0 (27.1) | 0.2 (0.1) | 1.4 (1.2) | 0.5 (0.7) | 2.8 (0.2) | taken by the hypervisor 52%; computing 17%; sending 15% |
| Stage 3 | 16 | 27.5 (27.1) | 1.0 (0.1) | 2.4 (2.3) | 4.9 (5.2) | 0.6 (0.4) | computing 61%; sending 19%; others' reducers 8% |
| Output | 0 | 25.6 (27.1) | 0.7 (0.1) | 6.1 (3.9) | 6.4 (1.9) | 6.2 (0.9) | in calls to storage 32%; sending 25%; the output's assembly 22% |
| Exit | 214 | 21.0 (27.1) | 0.1 (0.0) | 5.2 (4.7) | 0.4 (0.5) | 12.0 (0.9) | taken by the hypervisor 44%; sending 43% |

The tails are short. The index's last machines were slower ones, and stage 3's had more work. The leader was last with the output, since it seals.

| Seconds over the limit | At d638dbd3 | Where | What the records show |
| --- | --- | --- | --- |
| 50 | 61 | The map | **Teams reduced only 211 of the 1,000 samples.** The others took six waves of all nodes. In the larger of those the server sent as little as 15 to 40 MB/s, and between them over 100. [They were a little too large for a home](teams.md#teams-of-several), as far as we can tell |
| 30 | 32 | The start and the index | As before, the hosts' one core is full |
| 29 | 22 | After the seal | **This is worse.** The leader's last check took 17 s, while the server and all other hosts were idle |
| 27 | 42 | The output | The last CRAMs are read back, and then the link is idle for 10 s before the joins |
| 26 | 69 | Stage 1's last waves | The reading back no longer floods the server. The slowest `sync` took 7 s, where it had taken 134 |
| 20 | 24 | Stages 2 and 3 | Stage 2 of those 789 samples is one wave, after the map |

We had estimated 290 s for d638dbd3 without its one flood. So the calm run has gained by avoiding that, and not otherwise.

### A loss every 5 s

The times are of the 107 hosts that survived. The marks do not tell teams' stages apart, so stages 1 and 2 have no row: by the log, teams reduced all 1,000 samples, and ended at 417 s.
Stage 3's shares therefore begin at 330 s, and its "pairs from its peers" is mostly hosts that had nothing to do.

| Phase | Machines | Half, s | 90% | Last | Tail | Computing | Sending | Storage | Stolen | Waiting | Mostly for | Server's link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 107 | 8.5 | 8.5 | 8.6 | 0.1 | 0% | 16% | 13% | 7% | 63% | the first epoch 63% | 1% |
| Index | 107 | 53.6 | 56.8 | 72.6 | 15.8 | 0% | 68% | 2% | 25% | 3% |  | 43% |
| Map | 107 | 363.9 | 364.9 | 365.2 | 0.3 | 2% | 17% | 23% | 7% | 49% | tasks or the next wave 27%; its turn at the busy server 20% | 47% |
| Stage 3 | 3 | 619.7 | 623.1 | 623.1 | 0.0 | 0% | 18% | 4% | 9% | 67% | pairs from its peers 44%; tasks or the next wave 16% | 17% |
| Output | 60 | 642.1 | 643.7 | 644.8 | 1.1 | 0% | 19% | 7% | 8% | 64% | tasks or the next wave 48%; its turn at the busy server 9% | 31% |
| Exit | 107 | 719.5 | 719.6 | 720.1 | 0.5 | 0% | 17% | 7% | 8% | 67% | the last check 66% | 1% |
| **All** |  |  |  |  |  | 1% | 22% | 13% | 9% | 52% | tasks or the next wave 17%; pairs from its peers 16% | 29% |

| From, to, s | Calm, s | The server received and sent, MB/s | What the logs show |
| --- | --- | --- | --- |
| 0 to 82 | | 3, 43 | The index, and the first 1,500 tasks. The losses before the map began opened seven epochs, and delayed it by about 6 s |
| 82 to 190 | | **73, 10** | **The map all but stands still, at about 1,650 tasks.** The server receives 7.9 GB, and saves of 0.7 GB are committed, none before 152 s |
| 190 to 365 | | 23, 68 | The map runs at three quarters of the calm rate, and teams keep up. Each loss is a revision |
| 365 to 417 | 42 | 7, 55 | The last teams, and those of strays |
| 417 to 624 | **4** | **1, 5** | **The last stage runs on one host, and then on four** |
| 624 to 645 | 27 | 2, 30 | The output |
| 645 to 720 | 29 | 1, 1 | After the seal |

In the order of what mending them would gain:

1. **About 200 s: errands go to the free nodes of the highest ranks, which share a host.** A loss cut the last stage's shuffle off, so it became 23 ranges from storage. All 23 went to one core, of host 207.
   That host had been dropped for silence and had rejoined, which we take to be why it had the highest ranks. The hypervisor took over a third of its core, and 140 of its threads were waiting for storage.
   After 90 s no range had ended, and the leader was lost. The next leader dealt all 23 to the same host. Only that host's own turn to be killed freed them, as 92 ranges on four hosts, which took 77 s more.
   Over 4,000 nodes were idle throughout. Deal across hosts first, and deal a straggling range again. Strays' teams are placed in the same way. Neither would crowd a host that has one node.
2. **About 100 s, and most of the wasted bytes: a revision begins a save again.** We take it that the first tasks were spread, as in the calm run, and so had to be saved.
   Their 0.8 GB need 8 s of the link, which is more than the gap between losses, and the map is held meanwhile. This is read from the counters and the code, and was not proved. A save should keep what the surviving nodes have written.
3. **46 s: what follows the seal.** It took 53 s to pass the last check. After 20 s the leader took that for a commit that made no progress, and began it again beside the first. The hosts exited 22 s after the check.

Without those three we estimate 370 s, or 1.2 times the calm run. One node a machine, large patients and other rates of loss were not run.

### Single requests in both runs

| Request | Calm: count | Typical | Slowest 1% | Slowest | Losses: count | Typical | Slowest 1% | Slowest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `open` | 92,197 | 55 ms | 882 ms | 33.6 s | 452,206 | 55 ms | 882 ms | 7.1 s |
| `create` | 24,892 | 78 ms | 1.8 s | 7.1 s | 59,369 | 66 ms | 1.8 s | 11.9 s |
| `stat` | 166,400 | 0.0048 ms | 371 ms | 7.1 s | 250,184 | 0.0057 ms | 441 ms | 10.0 s |
| `list` | 915 | 5.8 ms | 23 ms | 39 ms | 3,183 | 12 ms | 524 ms | 1.2 s |
| `read_input` | 27,844 | 131 ms | 882 ms | 3.0 s | 30,175 | 131 ms | 1.0 s | 2.5 s |
| `read` | 33,354 | 0.86 ms | 312 ms | 33.6 s | 361,908 | 39 ms | 1.0 s | 33.6 s |
| `write` | 152,040 | 0.15 ms | 131 ms | 7.1 s | 101,469 | 1.7 ms | 4.2 s | 11.9 s |
| `sync` | 15,191 | 2.4 ms | 4.2 s | 7.1 s | 47,023 | 12 ms | 3.0 s | 11.9 s |
| `close` | 102,203 | 0.3 ms | 312 ms | 4.2 s | 450,577 | 12 ms | 220 ms | 5.9 s |
| `rename` | 5,696 | 131 ms | 1.0 s | 2.5 s | 6,566 | 220 ms | 1.5 s | 2.1 s |
| `remove` | 9,131 | 14 ms | 441 ms | 1.2 s | 31,542 | 46 ms | 524 ms | 4.2 s |
| A map task | 13,922 | under 2.0 s | under 8.2 s | under 32.8 s | 13,851 | under 2.0 s | under 8.2 s | under 65.5 s |

The tables come from these records, in which only the names of the machines, of the link and of the shared folder were changed:

    bench/scale/table bench/results/time-250-hosts-teams.tar.xz calm/1-campaign_cohort --server-mbit 800
    bench/scale/table bench/results/time-250-hosts-teams.tar.xz losses/1-faults_cohort --server-mbit 800

## The question at d638dbd3

**At d638dbd3, 8,000 nodes on 250 machines took 376 s, which is 3.0 times the limit.** The machines computed for 2% of that.
With a host lost every 30 s the job had not ended after 700 s, nor after 540 s on 499 machines whose network lost links.
So it is coordination and the file server that need work, and not the aligner or the caller.

This was written before any machine was borrowed.

With 8,000 nodes on as many machines as we can get, up to 1,000, how far is `call --cram --gvcf` from the least time that its file server allows?
In which phases is the rest lost: in work, in a long tail, or in waiting? No version has run on more than 300 machines. One machine cannot tell,
since its hosts share their cores and pay nothing for a link or a request.

## What ran

The program was d638dbd3's release build. `bench/scale/cohort` made 1,000 patients in 10.5 GB, with a region at 50x, and an index of 2.0 GB.
Jobs had `--threads 1 --memory 32MiB --suspect-after 15s`. Each figure is of one run.

The hosts were virtual machines of one core and 4 GiB. Their links go through a tunnel on that core, and a hypervisor takes some of it. Nine in ten deflated between 17 and 38 MB/s.
One MooseFS server of 8 cores held everything in memory, and was throttled to 800 Mbit/s each way.

**This is not the full size.** The design is for 8,000 machines, and we could have borrowed 999. Starting 499 cost 90 of our 400 core-hours, so 999 would have left about seven minutes to run.
Since the job [did not end on 499](#on-499-machines), the table is of 250, with 32 nodes each.

## The table

The output equalled the serial run's, in the VCF, `qc.tsv` and every CRAM and gVCF.

|  |  |
| --- | --- |
| Machines | 250, with 8,000 nodes |
| Their exits | 250 with `0` |
| **Time,** until the last had exited | **376 s** |
| **The limit:** the longest of the next three | **126 s** |
| The server sends the index and the input | 12.6 GB, 126 s |
| Meanwhile it receives the output | 3.0 GB, 30 s |
| All computing, spread evenly | 2,102 core-seconds, 8 s |
| **Time over the limit** | **2.99x** |
| The floor: index, input and twice the output | 186 s, 2.02x |
| The server really sent | 19.0 GB, 190 s |
| And received | 3.8 GB, 38 s |
| Epochs, waves | 2, 15 |
| Tasks run | 13,992 for 13,918 |

The limit takes the server's link to be full from the first second, and to carry only what it must. The floor is the measure of our earlier pages. It adds reads and writes, and counts the reading back.

### Phases

The times are seconds since the launch. The shares are of all machines' time, from the 90% of the row above to this row's.
The map and stage 1 overlap: twelve of that stage's thirteen waves lie in the map's row. The tail is from the 90% to the last.

| Phase | Machines | Half, s | 90% | Last | Tail | Computing | Sending | Storage | Stolen | Waiting | Mostly for | Server's link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 250 | 6.2 | 6.3 | 6.7 | 0.4 | 0% | 17% | 3% | 6% | 72% | the first epoch 71% | 1% |
| Index | 250 | 52.4 | 52.5 | 69.2 | 16.7 | 0% | 68% | 2% | 23% | 4% |  | 45% |
| Map | 250 | 217.3 | 219.2 | 219.9 | 0.7 | 5% | 18% | 22% | 7% | 46% | its turn at the busy server 19%; others' writes, and the commit 9% | 71% |
| Stage 1 | 250 | 288.1 | 288.3 | 289.1 | 0.8 | 0% | 16% | 29% | 7% | 45% | others' reducers 39% | 57% |
| Stage 2 | 243 | 296.9 | 297.0 | 298.0 | 1.0 | 2% | 20% | 15% | 8% | 53% | others' writes, and the commit 20%; a wave's plan 13% | 16% |
| Stage 3 | 243 | 311.7 | 311.8 | 313.1 | 1.3 | 1% | 17% | 43% | 8% | 30% | others' writes, and the commit 10%; pairs from its peers 7% | 61% |
| Output | 243 | 327.6 | 328.7 | 355.2 | 26.4 | 0% | 15% | 34% | 7% | 41% | the output's assembly 22%; tasks or the next wave 11% | 53% |
| Exit | 250 | 375.1 | 375.2 | 376.0 | 0.8 | 0% | 15% | 8% | 7% | 68% | the output's assembly 37%; the last check 31% | 2% |
| **All** |  |  |  |  |  | 2% | 23% | 20% | 9% | 43% | others' reducers 10%; its turn at the busy server 9% | 51% |

| The mean machine, until 90% had exited | Seconds | Share |
| --- | --- | --- |
| Sending | 87.4 | 23.3% |
| In calls to storage | 75.4 | 20.1% |
| Waiting for others' reducers | 37.7 | 10.1% |
| Taken by the hypervisor | 34.7 | 9.3% |
| Waiting for its turn at the busy server | 33.8 | 9.0% |
| Waiting for the output's assembly | 21.0 | 5.6% |
| Waiting for others' writes, and the commit | 18.7 | 5.0% |
| Waiting for pairs from its peers | 14.7 | 3.9% |
| Waiting for the last check | 14.4 | 3.8% |
| Waiting for a wave's plan | 9.1 | 2.4% |
| Computing | 8.4 | 2.2% |
| Measuring | 7.6 | 2.0% |
| Waiting for the first epoch | 4.3 | 1.1% |
| Waiting for tasks | 3.4 | 0.9% |
| Waiting for tasks or the next wave | 2.6 | 0.7% |
| Waiting for the index from its peers | 1.8 | 0.5% |
| Waiting for its exit | 0.0 | 0.0% |

### The last ones

Each figure is the median of the last two machines, and in brackets that of all. Machine 0 was the leader.

| The last 1% of | The very last | Speed, MB/s | Computing, s | Sending, s | Storage, s | Stolen, s | Their time after the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 224 | 14.5 (26.9) | 0.0 (0.0) | 1.1 (0.9) | 0.1 (0.1) | 2.2 (0.1) | taken by the hypervisor 48%; the first epoch 30%; sending 20% |
| Index | 152 | 8.3 (26.9) | 0.0 (0.0) | 28.9 (31.8) | 1.0 (0.9) | 28.5 (10.8) | taken by the hypervisor 55%; sending 41% |
| Map | 226 | 27.8 (26.9) | 7.5 (7.7) | 32.6 (28.8) | 44.3 (35.7) | 13.0 (6.1) | sending 43%; its turn at the busy server 29%; a wave's plan 11% |
| Stage 1 | 76 | 29.8 (26.9) | 0.3 (0.2) | 12.9 (10.8) | 15.4 (17.6) | 13.6 (1.9) | taken by the hypervisor 53%; sending 23%; computing 15% |
| Stage 2 | 152 | 11.9 (26.9) | 0.2 (0.2) | 1.8 (1.7) | 2.5 (0.6) | 3.8 (0.3) | taken by the hypervisor 66%; sending 12%; computing 10% |
| Stage 3 | 95 | 18.2 (26.9) | 1.0 (0.1) | 2.9 (2.5) | 8.1 (6.3) | 1.8 (0.5) | computing 70%; sending 12%; taken by the hypervisor 8% |
| Output | 0 | 29.3 (26.9) | 0.4 (0.1) | 5.2 (2.3) | 18.5 (4.8) | 0.8 (0.4) | in calls to storage 45%; the output's assembly 40%; sending 11% |
| Exit | 152 | 15.9 (26.9) | 0.0 (0.0) | 8.4 (6.6) | 0.8 (0.8) | 19.1 (1.4) | taken by the hypervisor 53%; sending 37% |

- **The index, stage 2, the start and the exit: a slower machine.** Number 152 was last in three of them. The last machines had a third to two thirds of the usual speed, and the hypervisor took about half of their core.
  The index's 17 s cost the others little, since they had begun to map.
- **The output: a fault, and then waiting for others.** Ten to fourteen machines sat in calls to storage until the seal, while the server's link was idle. The leader, which seals, was last.
- **Stage 3: more work.** The last machines computed ten times as long as the median one. The fullest node got 4.3 MB, where the mean was 27 KB. It cost 1.3 s.
- **The map and stage 1 have no tail by this measure,** since every wave ends with a barrier. Their losses are inside the waves.

### Single requests

Calls to storage are timed in classes that are 19% apart. Some are answered from the client's cache, such as most `stat`s. A wave's reduce includes the writing of its result.

| Request | Count | Typical | Slowest 1% | Slowest |
| --- | --- | --- | --- | --- |
| `open` | 108,788 | 55 ms | 1.0 s | 33.6 s |
| `create` | 35,193 | 66 ms | 3.5 s | 20.0 s |
| `stat` | 174,031 | 0.0048 ms | 741 ms | 23.7 s |
| `list` | 1,463 | 3.4 ms | 33 ms | 93 ms |
| `read_input` | 28,042 | 55 ms | 882 ms | 4.2 s |
| `read` | 68,722 | 0.18 ms | 2.1 s | 33.6 s |
| `write` | 237,401 | 0.13 ms | 78 ms | 16.8 s |
| `sync` | 15,808 | 8.2 ms | 5.9 s | 134.2 s |
| `close` | 128,836 | 0.11 ms | 524 ms | 134.2 s |
| `rename` | 5,383 | 312 ms | 2.1 s | 8.4 s |
| `remove` | 10,843 | 14 ms | 10.0 s | 20.0 s |
| A map task | 13,992 | under 1.0 s | under 8.2 s | under 32.8 s |
| A wave's plan | 15 | 1.1 s | 2.8 s | 2.8 s |
| A wave's shuffle | 15 | 2.3 s | 3.4 s | 3.4 s |
| A wave's reduce | 15 | 6.5 s | 17.1 s | 17.1 s |

## What stands in the way

These are the 250 s over the limit, by the rows of the phases and the server's counters.

| Seconds | Where | What the records show |
| --- | --- | --- |
| 69 | Stage 1's last wave | The moment that the map was over, all finished CRAMs were [read back](last-check.md) at once, outside [the throttle](throttle.md). For 25 s the server offered up to 190 MB/s to its link of 100, and sent 3.9 GB to deliver 2.2. The wave's writes began in that flood, and one call on each of 25 machines took about 130 s. The wave was given up after 60 s, and done again in 10 |
| 61 | The map | The link was 71% busy, and a ninth of that was not input. It fell to between 18 and 46 MB/s in the last 30 s. The throttle sizes its window by the server's delay, which the waves' writes raise, but we did not prove that to be the cause |
| 42 | The output | The reading back was over after 17 s. The seal came 24 s later, as those slow calls returned |
| 32 | The start and the index | Hosts were never idle: 68% of their core went to links, and the hypervisor took 23%. The index took 46 s, where the server needs 20 |
| 24 | Stages 2 and 3 | They hold 0.4 GB of pairs. Stage 2 took 15 s of that, mostly to write several files for each sample, 1 GB in all |
| 22 | After the seal | One host checks and renames, and all others wait |

We believe that MooseFS had dropped those 25 connections, and that their chunks stayed locked for its two minutes. The server's kernel did warn of a flood of connections. We have no log of MooseFS's to show it.
Without that one event we estimate that the run would have taken 290 s, or 2.3 times the limit.

In the order of what they would gain here:

1. **Put the reading back under the throttle.** Nothing limits it, and at the real size it is 0.4 PB from 8,000 hosts at once.
2. **End the waves of all nodes.** None of the fifteen took less than 2.6 s to plan and shuffle, or 2.2 s to reduce, whatever its size. A wave of 0.2 GB took as long to shuffle as one of 0.8.
   Every host writes a pack in each. The mean machine spent 80 s waiting within them, that stall included.
3. **Deal out what follows the seal,** or overlap it.
4. **The index needs better machines,** and no change of ours. With a network card, the 32 s of tunnel and links would be gone.

At the real size the fixed costs, which are the last three rows, vanish beside hours of reading. The first two rows grow with the job.

## On 499 machines

The same command, with 16 or 17 nodes a machine, **was given up after 540 s.** All tasks had been mapped and saved, and stage 1 was still under way.
It was meant to be calm, but the network was not. Beyond 256 machines it makes its tunnels on demand, and many stayed silent for seconds. By its own account, some pairs of machines were still out of each other's reach at the end.

| | 250 machines | 499 |
| --- | --- | --- |
| Half had the index, 90%, and the last, s | 52, 53, 69 | 75, 75, 99 |
| The same for their last input | 217, 219, 220 | 438, 440, 443 |
| Computing, sending, storage, stolen, waiting | 2%, 23%, 20%, 9%, 43% | 1%, 24%, 17%, 7%, 50% |
| The server's link was busy | 51% | 32% |
| Epochs | 2 | 24 |
| Exclusions | 0 | 32 |

This is traffic that the engine handles badly, and it showed two faults.

- **A host that cannot reach a few others stops all of them.** A wave of all nodes needs every link of the router. It waits out `--suspect-after`, and the next epoch drops a few hosts.
  The mean machine was idle for 150 s in which a wave's planning was the last step that it had begun.
- **Such a host keeps coming back.** It rejoins twice before it is excluded, and then passes its trial, which sends to a witness and not to the hosts that accused it. It passed 29 times.
  From epoch 15 on, the same sixteen hosts or so left and joined in turn, and each turn cost everybody about 22 s.

Neither is mended for a wave of all nodes, though [teams now go on](teams.md#revisions). We had guessed that the tunnels' delays would only slow the first wave.

## With losses

On the same 250 machines, one host was killed or paused every 30 s, in turn, and none came back. The first leader was the second to go. **The job was given up after 700 s,** which is 1.9 times the calm run.
It had lost 23 hosts and saved 99.8% of its tasks, and one sample of the 1,000 was done.

| | Calm | A loss every 30 s |
| --- | --- | --- |
| Half had the index, 90%, and the last, s | 52, 53, 69 | 49, 49, 63 |
| The same for their last input | 217, 219, 220 | 609, 669, 698 |
| Computing, sending, storage, stolen, waiting | 2%, 23%, 20%, 9%, 43% | 1%, 23%, 12%, 11%, 51% |
| The server's link was busy | 51% | 21% |
| GB that the server had received | 3.8 | 7.6 |
| GB of input that were read, for 10.5 | 10.6 | 10.8 |

The lost hosts' own work is the last row: 2%. The rest is the defence. Waves are cut to a share of the gap between losses, but even so these waves of 8,000 nodes came about 10 s apart.
Meanwhile the map is held, and its output is saved. The mean machine waited for 308 s within waves, and the server idled. [Teams](teams.md) are meant to end that. Their run is [above](#a-loss-every-5-s).

## How it is measured

`bench/scale/host` samples each machine twice a second, and needs nothing of the program but the marks of its timeline.

| Share | What counts |
| --- | --- |
| Computing | The processor time of the nodes' threads, apart from their event loops |
| Sending | That of the event loops and of the host's process, and all that the kernel and the tunnel take. It includes ticks and heartbeats, so even an idle machine shows 15% |
| Storage | The file system's client, and idle time while some call to storage is under way. A preloaded library times those calls |
| Waiting | All other idle time. It is put down to the server if its link is over 80% busy, and otherwise to the step that the machine last began |

The sampling itself takes 2% of each core. A machine has finished the map with its last read of an input, a stage when its last reducer returns, and the output with its last bulk transfer.
Marks do not name their wave, so each is counted with the next wave to be committed. That is exact only while waves take turns. For teams, the marks will need their stage.

To repeat it, make the cohort, and start `bench/scale/server watch RESULTS` on the server. Then:

    bench/scale/host --address NAME --index N --count 250 --shared SHARED --results RESULTS --nodes 32 \
        --options '--threads 1 --memory 32MiB --suspect-after 15s' calm campaign:cohort@660    # on each host
    bench/scale/server collect SHARED RESULTS calm                                            # on the server

Gather all results in one folder. The tables above come from the archived records, in which only the names of the machines and of the link were changed:

    bench/scale/table bench/results/time-250-hosts.tar.xz calm/1-campaign_cohort --server-mbit 800
    bench/scale/table bench/results/time-250-hosts.tar.xz losses/1-faults_cohort --server-mbit 800
    bench/scale/table bench/results/time-499-hosts.tar.xz calm/1-campaign_cohort --server-mbit 800
