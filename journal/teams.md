# Teams

Code: `crates/protocol/src/coordinator/{commits,homes,placement,forming,teams,revision,strays,saves}.rs`, `crates/protocol/src/message/team.rs` and `crates/node/src/{epoch,team,saves}.rs`.

## The problem
On 250 machines, a loss every 10 s made a campaign 1.8 to 2.5 times as long, and with one every 5 s it did not end. A host's own work was only 5% to 18% of what its loss cost.
The rest was the wave of all hosts: any loss discards it, and any silent host stops it. The lowest tasks went to any free thread, so a sample of 1.4 MB lay on ten hosts, and 500 of them moved 2.4 GB.

The plan has eight steps. The first made the stalls into tests. This page has the next five.

| Step | | State |
| --- | --- | --- |
| 2 | One record takes all that is ready | Done |
| 3 | A sample is dealt to one node | Done |
| 4 | Teams of one, side by side | Done |
| 5 | A loss opens no epoch | [Done](#revisions), and now [in every job](#the-team-of-all) |
| 6 | Teams of several | [Done](#teams-of-several). The wave of all nodes is now [a team too](#the-team-of-all) |
| 7 | The last stage and the output by teams | Done, [as errands](errands.md) |
| 8 | Repair within a team | Only if wanted |

The sections on homes, teams of one and revisions tell how those steps were built. [Teams of several](#teams-of-several) and [the team of all](#the-team-of-all) say what has changed since.

## Group commit
A record has a list of entries. A discard is alone in its record, since what it costs is worked out from the ledger, which lacks the entries before it.

### Counters
A commit used to wait until all nodes had answered a command to add up the counters of its tasks. With teams, a paused host would have held up every record until it counted as silent.
Counters now come with the answers to saves and surveys. A task can be in both, and either can be committed first, or alone.

| Option | Outcome |
| --- | --- |
| A task's counters go only with the first answer that has it | Not built. They are lost if that answer is never committed and the second is. |
| Counters for each batch | Not built. The leader would hold a record for each task. |
| Each answer labels what it shares with earlier ones | Not built. It is wrong if a save is committed without a silent node. |
| **Counters for each group** | Chosen. A wave starts only when no save awaits its record, so each later save of its groups is a part of it. The leader subtracts those, and a save counts nothing of a group that is reduced. |

A node used to keep one sum for each batch and group. A fault test then found one task's reads counted twice. We infer that its batch was accepted in part from another node, and a node now keeps each task's amounts.

## Homes
| Option | Outcome |
| --- | --- |
| Put a whole sample in its node's queue | Not built. The throttle could act only as a sample ends, which is half a minute for a genome, and sequences would need a second scheduler on the node. |
| The node keeps a backlog, and the leader deals permits | Not built. The tree would have to cut its shares at groups' borders. |
| **The leader keeps a sample's tasks for its home, and deals them as that asks** | Chosen. The throttle, sequences, retries and recalls are unchanged, and a home can become a set of ranks. |

Reports now say which ranks ask for what, as one set of ranks for each amount. They also say which ranks have finished or inherited tasks of which groups. So a home is a fact that any leader can rebuild, and the survey's audit of tasks still checks it.

A group gets a home if all of these hold:

- The job says that its chain is quick. Otherwise `--save-every` may need a group cut.
- Its pairs fit a node's share for map output. They are taken to be as large as its input until a wave has measured that. A node that has to spill gives the group up.
- The job is at least twice as large as this group times the nodes that can map at once, and at least eight times as large as it. So a lone patient, or six on 32 hosts, are dealt exactly as before.
- It has no narrow sequence, if the node has more than eight threads.
- While hosts keep being lost, teams have got through so many bytes in one and a half times the gap.

A thread that would be idle takes tasks from the home that has most left. That serves for the end of the map, and for a home that is slow, drained or silent.
A group is also spread if its home gives a task back, once all sources are listed. Without that, one seed in 300 hung: a node whose only thread hung queued the last task, gave it back, and was dealt it again.

**A cost.** A node that is out of touch used to have a reserve of 15 s. It now has the rest of its own sample, since tasks of others would spread those. So with samples of under 10 s, cores idle while a paused leader is replaced.

## Teams of one
A team runs the same `Wave` and `Steps` as all nodes do, with `Members::only` and a mesh of one node. Teams start together every 3 s, and at once if a node is crowded.

| Question | Choice | Why |
| --- | --- | --- |
| A record after each stage? | One for both, unless a node is crowded | A group between two stages has no home in the next epoch, and would need all nodes. A crowded node needs its memory back during the second stage. |
| A manifest for each team? | One for each stage in a record, and results wait up to a second for others | The ledger, each snapshot and the last survey would grow by two manifests a sample. They still grow by up to two a second. |
| A pack? | A file of the node's own, `.run` | A manifest owns the packs of one id. `Manifest::team_writes` tells a node which of its pieces a manifest has, so the last stage still reads them from memory. |
| Teams beside a wave of all, or a delivery? | They take turns | A node has one claim on memory, and one set of sorters. And `health` takes a change of the milestone to mean that the failed work has succeeded, which other teams' records would make false. |
| A reducer fails in a team | It is reported to nobody, and all nodes try the group | For the same reason, one bad sample would have had each host excluded in turn. |
| A group takes down its host | After three epochs have ended under its team, it is left to all nodes | `lost_reducers` then names it. The same rule catches a team that is too slow for the losses. |
| How many at once, while hosts keep being lost? | As many as nodes may map | With no limit, 32 hosts on a crowded machine saved nothing for 24 s, at a kill every 3 s. We took it that the teams swamped the server and all ended late, but the machine's load may have been the cause. |
| Hosts wait to join | `Admission::OpenSoon` stopped new teams, until revisions made that needless | Teams need never all be between waves. |

`splitters::fewest` was to go with this step. It stays, for the waves of all that are small.

**Two wrong guesses.** At the end of the map, a wave of all first took every complete group if any was spread, to spare one round. A job of under 15 s then had no team at all: 0 of 128 samples in the simulator. It now takes them only if half are spread.
It did the same whenever hosts were lost often. One spread sample then kept all teams from starting, the wave of all fell behind, and the saves that followed spread every other. Saves now spare groups that are at home, unless those are overdue themselves.

## Steps 2 to 4, measured
`bench/many-hosts --patients 200 --seed 8123`, on 32 quiet cores of an AMD EPYC, three runs of each, in turn with d638dbd3. The first four rows have 32 hosts on four cores, behind a server of 25 MB/s.
The last two have 8 hosts on eight cores, with no limit on storage, and genomes of 400 kb. Every output equalled the serial run's. These are the seconds from the first epoch, with the median MB on the network in brackets.

| | d638dbd3 | Teams every 15 s | Every 3 s, as now |
| --- | --- | --- | --- |
| Calm | 30.0, 29.7, 29.6 (371) | 30.0, 29.7, 29.6 (91) | 29.7, 29.5, 29.8 (103) |
| A kill every 10 s | 35.4, 35.2, 35.3 (607) | 38.0, 37.8, 37.7 (136) | 31.9, 31.7, 32.3 (112) |
| A kill every 3 s | 31.9, 31.9, 32.2 (565) | 32.2, 32.2, 31.8 (129) | **35.7, 34.9, 35.4** (137) |
| A pause every 10 s | 47.5, 47.7, 53.1 (558) | 38.9, 39.0, 39.3 (113) | 37.0, 37.9, 38.0 (102) |
| Bound by cores, calm | 12.3, 11.6, 11.4 (1,085) | 12.0, 10.8, 11.3 (76) | 11.3, 10.3, 12.1 (108) |
| The same, a kill every 3 s | 14.5, 14.2, 13.6 (1,366) | 14.8, 12.9, 13.2 (199) | 15.7, 11.6, 15.3 (109) |

The middle column is from an earlier session, in which d638dbd3's medians were within 0.5 s of these. Teams then started only when a wave of all would have. One kill cut off 150 samples at once, and cost more than before.

**A kill every 3 s now costs a tenth more than it did,** with 184 MB sent to storage against 151. Why is not known. Those runs met an eleventh kill, and their build has other changes than the middle column's. Look there first.

A kill a second still stops 32 hosts: the run was given up at 90 s, with 8.9 times the calm run's bytes sent to storage. That was on a crowded machine, before the second wrong guess was mended.
Group commit and homes were not timed by themselves. Nor were large patients, which get no home, or more than 32 hosts.

## Checks
The model checker ran each commit to its end between two reports. It now has scenarios in which a report comes during each commit, in which a save and a wave share a record, and in which two teams work during each other's commits.
It also holds each record's counters against its tasks. Seeds from 200,000,000,000 have jobs with teams under all faults, and those from 210,000,000,000 a pause of a minute.
The eight entries of `crates/sim/old-bugs.toml` under "Group commit" and "Teams" plant the risks of these steps. The checker finds four, and unit tests the others.

The checker's teams have one stage, and its nodes are stand-ins. Teams of two stages are checked by seeds and on real processes.

## Revisions
With teams of one, a loss still opened an epoch, and that ended every team and the commit under way. At a kill a second, the simulator's campaign of 128 samples on 32 hosts never ended.

Membership is now as it was, but if the leader stays, its host appends the new view as a *revision*, with the same epoch. The committer passes over such a record, and over no other.
File names, sweeps, seals and `undo` all go by the epoch, and needed no change. What counts or orders views goes by `ViewId`: gossip, links' labels, and the failures that `health` adds up.

| Option | Outcome |
| --- | --- |
| Ranks with holes, a tree that mends, and orphaned tasks by subtree | The first design, and not built. Ranks would grow by one for each loss, 86,400 a day. A dead inner node loses its subtree's reports all the same, so each repair below is needed anyway. |
| Open an epoch as before, and have it adopt the teams' results | Not built. The commit under way would die each second, and a congested server takes longer than that. |
| Count each view as an epoch, and name files by a new "term" | Not built. Six places in `planning` and `output` take the last record's epoch for that of the files. |
| The committer writes the change of members | Not built. The host must be able to append anyway, and a committer that hangs would keep a dead host in the view. |
| **Number the ranks afresh, build the tree anew, and keep all else** | Chosen. Nodes claim their tasks again, and hosts repeat their failures, as for a new leader. So no new rule decides which attempt counts. |

| What a new tree loses | Repair |
| --- | --- |
| A team's step, or its answer | Steps are numbered. The leader repeats the latest, with the number of answers that it has, and the node sends the rest. |
| A first survey | That team is dropped, since its node may get the order before its tasks are accepted again. Any later step holds its own pairs, so the team goes on even if another attempt at a task is accepted. |
| An errand's answer | The node repeats its last. |
| Who has which task | Homes stay. Tasks that were dealt are held back until every node has reported or counts as silent, so the tree need not wait for first reports, and teams do not. |
| Listings | They go only to nodes that are not known to have them. A biobank's are about 10 MB. |

**Files.** No epoch sweeps, so the committer does. It keeps the highest serial number that any record names for each node, and deletes a lost node's later files. That reads no manifest, and so does not grow with the campaign. An older spill stays until the next epoch.

**Links.** After a revision, the first shuffle of all opens the mesh. So a loss costs each node one connection, and a host that cannot reach a few others stops no team when it rejoins.

**Pacing.** A team is lost only with its own host or the leader's. Its limits, its period and the saves of its tasks now go by the gap between losses times half the hosts. If two of the last four losses were leaders', they go by those.

**An epoch still opens** if the loss meets a wave of all nodes, a repair, a stall or a stop, or the job has no teams. Nothing else is then at work, and the epoch's sweep deletes that wave's files, which lie on every host.
The host goes by the leader's last word. If that was out of date, the leader gives up and asks for an epoch.

### Strays
Revisions alone saved 464 of 512 tasks in 33 s, and then stalled: at 127 s the first stage had only just ended. The last samples are spread, so that no thread is idle, and no wave of all fitted between two losses.
So while losses are frequent, such a sample's tasks are saved, and a team of one reads them back. With that, both stages of that seed ended at 35 s, where the whole calm run takes 42 s.
The same takes a later stage of any size, after two epochs that have saved nothing. One call of 20 s among dying bystanders then took 29.8 s and 27.8 s in all, against 26.7 s and 25.7 s when calm. It had never ended.

Not to spread the last samples would have been simpler. It was not tried, since a home that is slow or drained then keeps its sample, and a lost leader spreads samples too.

### What went wrong on the way
- Under a silent loss a second, the last 16 tasks were never dealt. Their retries waited for silent nodes' failures for the first 5 s of each view, and no view lasted so long. An unbroken wait now goes on from view to view, and ends.
- All hosts were leaving, another joined by a revision, and the job stopped all the same. A job that is stopping now takes no revision.
- The simulator's power cut zeroed what a dead machine had written and not synced, even if another had written it again and synced. Errands do that when they are dealt again.
- Seeds with frequent revisions crashed a node whose team had waited a second after its shuffle. That bug was older.

### Revisions, measured
In the simulator: 128 samples on 32 hosts, with the last stage dealt as ranges. Each row is one seed, and neither ended before.

| A loss a second | Calm | With losses | Losses | Epochs | Bytes stored, against calm |
| --- | --- | --- | --- | --- | --- |
| Kills, the leader's too (410000000000) | 42.8 s | 70.6 s | 71 | 11 | 1.38 |
| Silent (430000000000) | 35.3 s | 77.2 s | 78 | 1 | 1.15 |

On real processes, with the command of [steps 2 to 4](#steps-2-to-4-measured), the calm run took 30.9 s, and one with a kill every 3 s took 33.1 s: one epoch, ten kills, and 164 MB sent to storage against 141.
Each is one run of a test build, on a crowded machine, and no older build ran beside it.

### Revisions on a quiet machine
Release builds of d638dbd3 and d4768b8f, in turn on 32 cores of an AMD EPYC. The jobs and faults are those of `bench/many-hosts --patients 200 --seed 77031 --limit 80`, with `--fault kill` or `pause`, and other victims in each round.
Jobs bound by storage had four cores and a server of 25 MB/s. Those bound by cores had eight, with `--rate 0 --genome-size 800k`. Six jobs ran side by side, each on cores of its own.
Every output equalled its build's serial run's. These are the seconds from the first epoch. In brackets are the bytes sent to storage in the worst run, over those of its round's calm run.

| | d638dbd3 | d4768b8f | Over calm | Goal |
| --- | --- | --- | --- | --- |
| Bound by storage, 32 hosts, calm | 30.6, 30.1, 29.8 | 29.1, 29.4, 29.1 | | |
| A kill every 10 s | 35.8, 35.7, 35.5 (1.5) | 30.5, 30.6, 30.4 (1.2) | 1.04 to 1.05 | 1.05 |
| Every 3 s | 32.4, 32.7, 33.3 (1.4) | 32.0, 32.0, 31.7 (1.3) | 1.09 to 1.10 | |
| Every second | Given up twice, 79.8 (8.9) | 36.5, 34.9, 35.2 (1.3) | 1.19 to 1.25 | |
| A pause every 10 s | 47.8, 57.9, 47.5 (3.1) | 37.9, 38.7, 38.3 (1.2) | 1.30 to 1.32 | **1.05: missed** |
| 64 hosts, calm | 31.2, 31.0, 30.6 | 29.7, 29.8, 29.6 | | |
| A kill every second | Always given up (9.5) | 45.6, 46.3, 43.9 (**3.0**) | 1.48 to 1.55 | **1.25: missed** |
| Bound by cores, 32 hosts, calm | 29.2, 27.3, 23.4 | 30.3, 24.7, 23.0 | | |
| A kill every 10 s | 28.0, 28.1, 22.9 (1.0) | 26.3, 24.6, 23.5 (1.1) | 0.87 to 1.02 | 1.05 |
| Every 3 s | 38.2, 38.3, 30.1 (1.2) | 30.2, 27.7, 23.8 (**3.1**) | 1.00 to 1.12 | 1.25 |
| Every second | 42.0, 44.0, 39.4 (1.5) | 27.0, 23.8, 23.7 (1.4) | 0.89 to 1.03 | |
| A pause every 10 s | 40.2, 42.2, 38.9 (2.1) | 33.1, 33.4, 35.5 (**2.2**) | 1.09 to 1.54 | **1.05: missed** |

- **Storage was to receive at most twice a calm run's bytes, and five runs broke that.** On 64 hosts it got 397, 358 and 371 MB, against 132. Bound by cores, it got 3,370 MB under kills and 2,314 under pauses, once each, against 1,074.
  Why is not known. The run of 3,370 MB had three epochs and did no task twice, which suggests that tasks were saved, and not that work was lost.
- A kill a second now takes one to three epochs, where it took 39 to 77. The tenth that steps 2 to 4 had lost at a kill every 3 s is regained.
- A pause every 10 s costs 9 s in all, with one epoch and under 3% of the tasks done twice. So that is probably waiting, and not lost work.
- The rows bound by cores are weak evidence. Their calm runs differ by 30%, and with four hosts to a core, a lost host's share goes to the others.
- Large patients, bystanders, bursts, hosts that vanish and more than 64 hosts were not run.

### Checks of revisions
The model checker replaces the leader's fellow at each tick of a job with teams, before and after a waiting commit, and at two ticks races that against a new epoch. The lost node's team answers late.
Seeds from 240,000,000,000 lose hosts and nodes in every way for 20 s, on clusters of any shape. The entries of `old-bugs.toml` under "Revisions" plant the risks, and `fence-stepped-over` has moved with the fence.

## Teams of several
A sample that fitted no node took a wave of all nodes, so a campaign of 1 TB patients could not end under losses. And on 250 machines, teams took only 211 of 1,000 samples.

**Why 211.** A home was all or nothing, and that cohort missed it narrowly in two ways.
- A patient had 10.5 MB of input, and a node of 32 MiB was taken to hold 9.2. The pairs are only 6.4 MB, but that was unknown until the first wave had ended, and every patient that was begun by then was spread.
  We reproduced that on six nodes: the first six patients were spread, and teams took the next 40. With a window of hundreds of tasks and a slow first wave, it would be hundreds.
- The job had to be twice as large as a patient times the nodes that can map at once. That fails for 1,000 patients whenever the window exceeds 500 tasks. This is from the code, and the run's records do not have the window.

Both now give the patient a few nodes of one host instead.

### How many nodes
A home has the larger of two numbers: the nodes that hold the sample, and those that get through it in half of the map's time. If that is over half of all nodes, the sample is spread.
So six patients on 32 hosts that are bound by cores have teams of 11, and a lone patient has all nodes unless storage can feed only a quarter of them.

One node may be filled to seven eighths of its room for map output. A member of a larger team also receives its share of the shuffle, and gets half of that room, or a third of its pool.

| Question | Choice | Why |
| --- | --- | --- |
| Who holds a group? | Reports give a set of ranks for each group | The first design had the lowest and the highest, and teams as runs of ranks. But a spare joins at the far end of the view, and so does a second attempt. |
| A task elsewhere | Its node joins the home | It used to spread the group. A home is now a fact, which holds for retries, second attempts and a new leader alike. |
| A saved task | The team reads it back | Every team's wave is given the ledger's manifests, so a stray is only a team without a home. |
| Idle nodes at the end | They join a home, unless another team will soon need them | A node is in one team at a time, so homes that overlap take turns. While hosts keep being lost, they at most double a home. |
| The estimate was too small | A node that spills is made up for. A team whose survey does not fit is doubled | Neither costs a task. |
| Links | A mesh for each team, labelled by epoch and team | It must outlive views, and those close all their links. It is opened by the first shuffle. |
| Answers after a revision | The leader drops its sum, and every member answers again | Counting each member's answers would undo the summing in the tree. |
| A broken link | The team is formed again. Only a timeout is told to the host | A closed link is usually a fellow that has heard of the team's end a moment sooner. |
| A team is lost in its second stage | The first stage's result is kept, and one free node does the second | That result has the CRAM. |
| A lost team's files | Those that the leader has heard of are deleted after the next record | No epoch comes to sweep them. |
| A group that keeps losing teams | Left to all nodes after three, or after six if it needs several hosts and there are 24 or more | One in a thousand large patients would lose three by chance, and a wave of all stops every team. |

### Saves
A revision used to begin a save again, and on 250 machines the map stood still for 100 s. The save now goes on. The leader drops its sum and asks again, and a node that never got the order answers with nothing.
It is committed like a save without some silent nodes, which the manifest could already express. It waits for nodes that have yet to report, but in only one view, or silent losses could hold it up for ever.

The new view may accept other attempts at its tasks. A team does not mind, since it reduces whole groups. A wave of all might cut a group, and later waves would read the saved attempt. So none starts until that save has ended.

### What went wrong on the way
- **A third of all pairs was spilled.** A node that had mapped its share of one patient began the next while it waited for its team. Nodes that a group fills now begin no other, unless nothing at all moves.
  That may idle cores at a team's barriers. We had no quiet machine to measure it on.
  We then guessed that members' shares were too large, and made them a sixth smaller, which changed nothing that we could see. The cause was the last home to open, which took a whole patient with the few nodes that were left.
  It now keeps the missing nodes' share of the tasks for them. Under a kill every 5 s, spills fell from 72 MB to 29.
- **Homes that outgrew half of the nodes were spread, and then saved.** That was 90 MB in a run of 446. While hosts keep being lost they now stay teams.
- **At a kill a second, one epoch led to the next for 50 s** in the simulator, since each loss came before the leader had read the log. The first was opened by a loss in the last stage's shuffle.
  That is now a revision, and so is a loss while a leader starts, if the job has had any.
- In our first runs from tmpfs, the job read all its inputs a second time, and restarted hosts a third. We took that for a fault of the teams. It does not happen on a disk.

### Teams of several, measured
Each figure is one run of `bench/many-hosts`, on a seed of its own, with six cores of a machine whose load was 50 to 115. Every output equalled the serial run's. Storage set the pace, at 25 MB/s.
"Before" is a release build of 5d0fc182, and "after" a test build. The large patients are 12 of 2 Mb on nodes of 24 MiB, and each needs about eight nodes. In brackets are the bytes to storage, over the calm run's.

| | Before: calm, s | With faults | After: calm, s | With faults | Goal |
| --- | --- | --- | --- | --- | --- |
| Large patients, 32 hosts, a kill every 5 s | 43.2 | 1.37 (1.93) | 43.3 | 1.14 (1.24) | 1.35 |
| A pause every 10 s * | | | 46.0 | 1.01 (1.09) | 1.15 |
| 24 hosts of two nodes, kills and pauses every 5 s, four of them the leader's | | | 40.6 | **1.83** (1.91) | |
| 200 small patients, 64 hosts, a kill a second * | [29.7](#revisions-on-a-quiet-machine) | 1.48 to 1.55 (3.0) | 30.1 | 1.15 (1.01) | 1.25 |
| One patient of 8 Mb at 15 MB/s, 32 hosts, a kill every 3 s * | 15.8 | 4.81 (27.4) | 16.4 | 1.49 (**2.89**) | (2) |

The rows with a star are from before the last two changes to a home's size. Calm runs of the first row differed by a tenth from build to build, so its ratio is no more exact than that. Two earlier builds gave 0.94 and 1.28, the second with patients of 3 Mb.

- **A lone patient still sends storage over twice its calm bytes.** It was spread before the first loss, so it had to be saved for a team to take it.
- **Lost leaders cost most of the third row.** One was paused, which stopped all teams for 11 s. Two of the later leaders saved 83 MB of tasks, and we did not find which rule made them.
- An independent fault test killed a host each second, and two in five of those were the leader. Storage got 2.0 to 2.5 times the calm bytes in most runs, since nearly all pairs were saved.
- With large patients, the calm run sent storage 186 MB, where the wave of all sent 222.
- Nothing bound by cores was run, since the machine was too crowded for that to mean anything. Nor were more than 64 hosts.

### Teams of several on a quiet machine
Release builds of d638dbd3 and ae950e03, in turn on 32 cores of an AMD EPYC. The jobs and faults are those of `bench/many-hosts --limit 80`, with the data of seed 88243, and the victims of seeds 88241 to 88243.
The four jobs ran side by side, each on cores of its own. Every job that ended had its build's serial output, and no host was excluded.

| Job | Cores | Options |
| --- | --- | --- |
| Large, bound by storage | 6 | `--hosts 32 --shape large --patients 12 --genome-size 2M --memory 24MiB --every 0 5 --fault kill` |
| Large, bound by cores | 8 | `--hosts 30 --shape large --patients 24 --rate 0 --every 0 5 --fault kill` |
| Small, 32 hosts | 4 | `--hosts 32 --patients 200 --every 0 10 --fault pause` |
| Small, 64 hosts | 4 | `--hosts 64 --patients 200 --every 0 1 --fault kill` |

These are the seconds from the first epoch, with the MB sent to storage in brackets.

| | d638dbd3 | ae950e03 | Over calm | Goal |
| --- | --- | --- | --- | --- |
| Large, bound by storage, calm | 39.4 (209), 39.3 (209), 39.3 (206) | **40.8 (160), 40.7 (160), 40.9 (160)** | | |
| A kill every 5 s | 56.4 (423), 53.1 (372), 55.1 (391) | 45.0 (195), 41.9 (165), 43.5 (183) | 1.10, 1.03, 1.06 | 1.35 |
| Large, bound by cores, calm | 20.8 (1,205), 22.3 (1,171), 21.8 (1,211) | **24.9** (1,005), 21.2 (952), **23.4** (969) | | |
| A kill every 5 s | 22.7 (1,218), 24.6 (1,240), 22.9 (1,378) | **26.1** (1,009), 20.8 (1,002), **24.3** (1,073) | 1.05, 0.98, 1.04 | 1.35 |
| Small, 32 hosts, calm | 29.6, 29.5, 29.7 (140) | 28.1, 28.1, 28.2 (126) | | |
| A pause every 10 s | 46.7 (208), 47.9 (230), 47.9 (231) | 28.6, 36.4, 28.7 (127) | 1.02, **1.30**, 1.02 | **1.05: missed** |
| Small, 64 hosts, calm | 29.9, 30.1, 30.2 (140) | 28.5 (126), 28.4 (126), 28.5 (128) | | |
| A kill every second | 51.3 (223), given up (1,446), 48.0 (206) | 32.2 (159), 35.3 (160), 30.3 (128) | 1.13, 1.24, 1.06 | 1.25 |

- Storage received at most 1.27 times a calm run's bytes.
- **One run with pauses lost 8 s.** It had one epoch, did 1% of its tasks twice, and stored no more than the others. So it waited, and we did not find for what.
- **A calm run of large patients is slower than d638dbd3's:** by 4% when bound by storage, though it stores less, and by 7% in the median when bound by cores, where the ranges overlap.
- **The job bound by cores shows no gain.** It meets only four or five kills, and a lost host's share of a core goes to the others. d638dbd3 took 1.05 to 1.10 times its calm run, so this is not the case in which it took 2.8.
- In one calm run bound by cores, teams took 23 of the 24 patients. In every other run they took all.
- Large patients under pauses, a lone patient, faults aimed at the leader and more than 64 hosts were not run.

### Checks of teams of several
The model checker has two teams of two among four hosts, whose second members answer a tick late, and replaces a member at each tick. Seeds from 260,000,000,000 have a few groups that each need several nodes,
and those from 440,000,000,000 a kill a second among 16 samples of four hosts each. `old-bugs.toml` plants five new risks: the checker finds three, and unit tests the two of saves. The checker has no save during a revision.

## The team of all
The wave of all nodes had its own command, answers, links and loop on each node, and its own way to commit parts early. Any change of members ended it. So hosts had to be kept out while one ran, and no wave could start while they waited.

It is now a team, with the same orders, answers and handling of a revision as any other. `Company::Alone` says what is left of the difference: no team works beside it.

| Deleted | What does its job |
| --- | --- |
| `Command::Step`, `Report::step`, `Activity::Wave`, and each view's mesh | A team's. The tree now splits every team's steps, by places. The team of all keeps its links from one wave to the next |
| `Admission`, `is_epoch_due`, `is_epoch_near` | Nothing. A team outlives a newcomer |
| `wants_revisions`, which gave most jobs an epoch for each loss | Every job takes revisions |
| `AwaitingEpoch` | `health`, which already knew that the epoch was ending |
| A wave's early parts, stints and `least_keys`, and the sizing of the last stage by losses | The last stage is always [ranges](errands.md#the-last-stage), even if it is the only one |
| `splitters::fewest` and `bytes_a_thread` | Small groups have homes |
| `are_waves_behind` | Nothing. The first 40 seeds with streams of faults stored 190 MB without it and the other parts of this table, and 209 MB before |
| The epoch that ended a wave which outlasted `--save-every` | That team is dissolved |
| Strays of any size after two futile epochs | Halving, below |

**What stays, and why.** `Pacing::limit` and `caution` still size the waves of the team of all by the time between losses. A lost leader ends every team, so that is all that lets a stage of hours get on while leaders keep being lost.
The team of all also stays the only one that cuts a group or leads to blame. For others to do so, `StageLedger::open` must become a map by group, which is a stored format, and a `Failure` must carry its groups in place of `Milestone::waves`.

The engine's source shrank by only about 90 lines, since halving and the check of attempts are new.

### Halving
A key that outlasted the time between two losses stopped a job for good, unless a small team could take its group. Seed 440000000001 stalled like that, on a group whose teams had been lost six times by chance.
The team of all now counts its lost waves against those that end. Beyond two, its pairs are saved, and it is halved for each further one. That settles where half of its waves end. It keeps the leader's host, whose loss ends it anyway.
Seeds from 450,000,000,000 have one call of 20 s in such a job, and a kill a second that spares only the leader. All of the first eight ended, but two sent storage 2.1 and 2.2 times the calm run's bytes, which fails them.
One of the first two had failed so on an earlier build, and the storm was then made to spare the calling host too. That was a weakening, and is undone. The milder storm has the seeds from 470,000,000,000.
We first thought of giving such a group its small teams back. That helps no job without groups, and lets a key that kills hosts take three times as many.

### The same attempts
Keys that are committed apart must come from the same attempts at their tasks. An epoch used to ensure that by ending the wave. But a revised view accepts all tasks anew, and may take another node's attempt.

| Option | Outcome |
| --- | --- |
| End such work at each revision | Not built. A late host would start every reducer of a `stream` job again |
| Keep hosts out meanwhile | That is `Admission` |
| Nodes keep their accepted tasks through a revision | Not built. Two nodes may each have had one task accepted, in different views |
| **Look for a second attempt until every node has claimed** | Chosen. Reports name the tasks that two nodes claim. One of those, or any lost node, ends the work unless its tasks were saved |

### What the tests found
- A first stuck write excludes no host, and only ends the view so as to be made again. A revision resumed it instead, and the save took 20 s for 10. Such a verdict now asks for an epoch, in campaigns too.
- A lost host's attempts were swept only after the next record, which may be an hour away. They now go at once.
- After one stalled shuffle the job read its ranges from storage, and so never found the host whose writes hung. The only stage now shuffles again.
- `a_loss_inside_costs_its_wave_and_that_members_tasks` had been given frequent losses in 116501a1, after it failed. That hid no lost work. After a lone loss, idle nodes help the home until the team of all takes its group. The test now has both cases.

### Lost and silent leaders
The pairs of samples were saved after half a host's mean life, which is 4 s among eight hosts that lose one a second. They are now left to run again, as long as some team has ended within such a life.
Seeds from 460,000,000,000 kill the leader every 3 s, where a team needs about two. They still fail: of three, one passed, and two did not end in three times their calm time, at 1.8 and 2.1 times its bytes.
Before that rule, the first of those had sent 2.1 times, and the second had ended at 2.4. So it trades time for bytes, and is no bound: a team that dies with its leader has written its files in vain.

A paused leader was waited for until `--suspect-after`, while nodes had work for a second or two. Its children in the tree now ask for haste after 3 s, if its last orders said that no unsaved work was over 20 s old.
In one run on four hosts with `--suspect-after 120s`, a paused leader was replaced after 15 s, which is the eighth that haste allows. The benchmark of pauses was not run again, and nor was any other.

## What remains
- A lost leader ends every team's wave.
- A lone sample that was spread before the first loss has its pairs saved, so storage gets up to three times its calm bytes.
- A team's links are not measured, so a slow one is found only by the team of all.
- A sample with a narrow sequence gets no home on nodes of over eight threads.
- A silent node still holds up the teams below it in the tree until it is dropped. On average that is about four nodes among 8,000.
- Each revision has the whole view in the log: 360 kB at 8,000 hosts. Gossip carries [only the change](membership.md).
- A host that cannot reach a few others still ends each wave that it shares with them, and its trial still asks a witness and not its accusers.

Only many machines can tell whether all 1,000 samples now have teams there, what a team's mesh costs to open among starved nodes, and whether a save outlasts a loss every 5 s.
