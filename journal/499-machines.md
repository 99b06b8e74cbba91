# 8,000 nodes on 499 machines

**At 3b6f95ff the campaign took 215 s when calm, which is 1.18 times the floor. With a tenth of the hosts cut off it took 216 s, and with a loss a second 293 s.**
No sound host was dropped in any of seven runs, and all six outputs equalled the serial run's. The goal of 1.15 is missed, and so is 1.1 for a loss a second, at 1.37.
An earlier build of the same day did not end under those losses.

**This is half of the size that we wanted.** We asked for 1,000 machines, and no more than 500 were to be had.

## The question

It was written before any machine was borrowed:

> With 8,000 nodes on as near 1,000 machines as can be had, do the tree and the teams mend at a loss a second, and after a tenth is cut off at once, without dropping a sound host?
> And what does the allgather of 2 GB then take over its floor? No version has ended on more than 300 machines. One machine cannot tell, since its hosts starve each other and pay nothing for a link or a request.

## What ran

The cohort, the kind of machine and the server's 800 Mbit/s were [as before](where-the-time-goes.md#what-ran): 1,000 made-up patients in 10.5 GB, an index of 2.0 GB, and `--cram --gvcf`. Each host had one core, and 16 or 17 nodes.
The median machine deflated 30 to 33 MB/s, about as in the last runs on 250. Their links are tunnels that are made on demand, and use that same core. Two things were new:

- Jobs had `--start-wait 10s`, since losses began in the first second, and a launch waits that long for a host that never came.
- The server's disk, in memory, claimed 200 GB. So MooseFS allowed more writes at a time than it had with 18 GB free.

Under losses, hosts were killed and paused in turn, and none came back. The cut took 49 hosts, drawn at random, from the others and from storage for 60 s, beginning at 80 s.
Each build's serial run was made on the server. It overlapped the start of each calm run, and most of the last run with losses.

## The last three runs

Each figure is of one run of 3b6f95ff's release build.

| | Calm | A tenth cut off | A loss a second |
| --- | --- | --- | --- |
| Hosts lost | 0 | 49, which all came back | 292, the first planner and two leaders among them |
| **Time,** until the last had exited | **215 s** | **216 s** | **293 s** |
| Over the floor of 182 s. The goal when calm is 1.15x | **1.18x** | 1.18x | 1.61x |
| Over the calm run. The goal is 1.1x | | **1.01x** | **1.37x** |
| GB that the server received. The goal is 2x calm | 3.5 | 3.5 | 3.8 |
| **Sound hosts dropped or excluded** | **0** | **0** | **0** |
| Views, and epochs among them | 1, 1 | 3, 1 | 55, 2 |
| Seconds until the first epoch | 8 | 6 | 24 |
| Then until nine hosts in ten had the index. The server needs 20 | 33 | 37 | 33 |
| Then until nine in ten had read their last input. It needs 105 | 110 | 111 | 146 |
| Then until the last exit. It needs 28, to read the output back | 64 | 61 | 91 |
| The slowest tick. The goal is 50 ms | 12 ms | 29 ms | **123 ms** |

- **The allgather takes 1.6 to 1.9 times its floor** for nine hosts in ten, and 1.8 to 2.2 times for the last. That is no longer than on 250 machines. The hosts' one core is full: 70% goes to links, and 23% to the hypervisor.
- **The cut cost nothing that can be seen.** One revision dropped exactly those 49 hosts after 18 s, and another took them back 6 s after the cut had healed. Meanwhile 1,378 nodes were silent, and the others kept the server busy.
- **At a loss a second there is a view every 4.5 s,** and none took over 8 s. The 78 s are 16 before the first epoch, 36 in the map and 27 after it. The last stage was read from storage, by a few dozen nodes.
- Storage is the limit, and the machines compute for 1% of the time. So lost cores cost nothing, and these runs say nothing of a job that is bound by them.

## The first four runs

| Run | Build | Time | Sound hosts dropped |
| --- | --- | --- | --- |
| `calm` | 5de9a785, with the first three changes below | 225 s | 0 |
| `losses` | The same | **Given up at 440 s** | 0 |
| `cut` | The same | 249 s | 0 |
| `losses-again` | 43a2c1b8, with those and [the team of all](teams.md) | 291 s, with other victims | 0 |

`losses` and `cut` had the victims of the last runs.

**In `losses`, no task was dealt in the first 270 s.** Every loss opened an epoch, 75 in a row, since a job that had never had a revision did not start with one.
The leader allowed revisions only after its first sum of reports. That waits up to 9 s for a paused host, by the code, and the next view came after 2 to 5 s. With a loss every 5 s the earlier runs had escaped after seven epochs.
A leader now allows revisions from its start. When that job did escape it went on at 100 tasks a second, and had 999 samples done as its hosts ran out.

**In `cut`, a commit made no progress for 20 s,** 30 s after the hosts were dropped. That opened an epoch, in which waves of all nodes took 240 samples. We do not know what held the commit. It did not recur.

## What was mended

| Fault | How we knew | Change | What it gains by itself |
| --- | --- | --- | --- |
| The throttle cut deeply for one late answer | [The earlier records](throttle.md#one-late-answer) | It cuts by a tenth | In a model, the link is 93% busy for 83%. With other changes, the calm map took 116 and 110 s, where on 250 machines it had taken 147 and 153 |
| Two hosts that could not reach each other put off every view, for as long as other losses went on | [The simulator](membership.md#a-loss-a-second) | An overdue view waits only for news of that conflict. A new neighbour gets its full time | The longest wait is 9 s for 50. No run here met such a pair |
| Every epoch opened the links of all nodes | The [run of d638dbd3 on 499](where-the-time-goes.md#on-499-machines) | Only a shuffle opens them | Not run alone. That job had 24 epochs and 32 exclusions, and did not end |
| The window grew while no tasks filled it | In `losses` it reached 4,181 as sources were listed. Then 1,589 tasks were out at once, and storage took up to 11 s to answer | [It grows only while they do](throttle.md#a-window-that-nothing-fills) | With the same victims it reached 164, and the leader's slowest probe took 1 s |

**Why d638dbd3 failed on 499.** We had put that down to the network alone. But by the code, `auto` takes [gateways](gateways.md) for 499 hosts of 16 nodes, so each *host* dials all 498 others, though no node has over 55 peers.
Its accusations do name runs of consecutive hosts. That made 124,000 tunnels at each epoch, while the index filled every core. The last stage still shuffles that way once, and here it did so in under 10 s.

**Two wrong guesses.** We had suspected that the throttle took the leader's own delays for the server's, but other hosts' requests were late just as often. And we had put the index's slow first 12 s down to the handshakes of those links. It starts as slowly without them.

## What is left

1. **The end takes 64 s, where the server needs 28.** In the first calm run its link was idle for 10 s before the joins, and for the 18 s after the seal.
2. **The index takes 13 to 17 s too long.** These machines can hardly do better.
3. **A fuller link makes commits slow.** Several took 11 to 13 s in the calm run, where 20 s count as a stall. Nothing gives the committer priority.
4. **Many large teams at once are too much for the leader.** `large_leader --teams --samples 300 --lanes 1500` deals to 8,000 modelled hosts, with no throttle, so that teams of some dozens all plan together.
   Its slowest tick took 1.0 and 1.4 s in two runs of test builds on a crowded machine, and the mean one 14 and 17 ms. The largest message had 21.5 MiB, and the leader 350 MiB. We take it that each team's 2^18 samples are the cause.
5. `logstep-membership-sim scale 8000` had not ended after 195 core-seconds. So membership has been simulated on only 1,000 hosts since views are told by their changes.

Large patients, sick hosts, and `stream` or Python jobs were not run here.

## The real campaigns

`bench/scale/model` now has teams, losses and [today's bytes](where-the-bytes-go.md). Its traffic of 1.58 times the input is 1.59 when counted.

- The petabyte is 1,000 patients on 8,000 hosts of 32 cores, with storage at 100 GB/s, and a host lost every 10 s.
- The release adds 10,000 genomes at 30x to 89,500, on 512 hosts of 128 cores, with storage at 240 GB/s, and a host lost every 5 s.

| Campaign | Qualities | Traffic over input | Hosts a sample | Floor, hours | Calm | With losses | Fewest hosts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A petabyte | Four values | 1.58 | 21 | 4.29 | **4.64** | **4.99** | 142 |
| | Forty | 1.96 | 35 | 5.37 | 5.75 | 6.19 | 125 |
| A biobank's release | Four values | 1.79 | 1 | 1.07 | **1.17** | **1.38** | 79 |
| | Forty | 2.10 | 1 | 1.93 | 2.08 | 2.45 | 44 |

Storage is the limit in each. By this estimate all goals are missed: calm runs take 1.07 to 1.09 times the floor, against 1.05. Losses add 8% to the petabyte, against 5%, and 18% to the release, against 10%.
Nearly all of that is 0.7 s for each view, which was fitted to tasks of under a second. Real tasks are longer, and may hide it. Sick hosts, and a tenth lost at once, are left out.

| Run | Model, s | Measured | Error |
| --- | --- | --- | --- |
| Calm | 213 | 215 | -1% |
| A tenth cut off | 214 | 216 | -1% |
| A loss a second | 246 | 293 | -16% |
| The earlier builds: `calm`, `cut`, `losses-again` | 213, 213, 246 | 225, 249, 291 | -6%, -14%, -16% |
| ae950e03 on 250 machines, calm | 213 | 279, 292 | -24%, -27% |
| The same with a loss every 5 s | 239 | 238, 265 | 0%, -10% |

Its times were fitted to the calm run and to the map under losses, so the first row proves nothing. It lacks what losses cost at a job's two ends, which is under a minute. Given this cohort's bytes for each read, it has 15.6 GB read for 15.4, and 3.0 written for 3.3.
These runs are 100,000 times smaller than the petabyte, and no team in them had to span hosts.

## The records

Only the names of the machines, of the link and of the shared folder were changed, and those of the runs with losses. A run's name seeds its victims: `losses` ran as `stream`, and `losses-again` as `tenth`. The leader's log has the throttle's window.

    bench/scale/table bench/results/time-499-hosts-final.tar.xz calm/1-campaign_cohort --server-mbit 800
    bench/scale/model --check bench/results/time-499-hosts-final.tar.xz cut/1-faults_cohort losses/1-faults_cohort

The first four runs are in `time-499-hosts-first.tar.xz`. [To repeat them](where-the-time-goes.md#how-it-is-measured), give `bench/scale/host` the part `faults:cohort`, with `--lose-every 1` or `--cut-at 80`.
