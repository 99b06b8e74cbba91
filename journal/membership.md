# Membership

Code: `crates/collective/src/membership`, driven by `crates/host/src` and by `crates/membership-sim`.
This page is about hosts that die or fall silent. "The simulator" in it is `crates/membership-sim`.

## The problem
A thousand hosts must agree on who takes part, with no master and no full mesh. Work should go on
within 3 s of a kill, and within `--suspect-after` plus 3 s of a pause or a cut. A busy host must
not be dropped. Both sides of a cut may reach storage, and must not take turns.

The [commit log](commit-protocol.md) makes any view safe. So all of this is about choosing a good
view soon.

## The design
- **Heartbeats** go to the two neighbours in the view. If a link closes and a new connection is refused, the host is dead.
- **Gossip** runs over the roster, at distances of ±1, 4, 16, ...: 10 peers at 1,000 hosts.
- **A roll call** answers what a ring cannot: who is left on this side? Each answer is one bit.
  Only a host with something to say posts a notice.
- **An absent host** is waited for as long as a neighbour that is present has no complaint.
- **Hosts that are present but accuse each other** are a partial cut. The one in the most conflicts
  goes. Among equals that is the one whose links to more hosts have timed out, and then the junior. A node's timed-out link counts only if the two hosts then fail a
  ping too, or if it happens again with no other cause.
- **The most senior host that stays proposes.** A minority waits about 2 s longer. If no epoch comes of that,
  [the next in seniority goes ahead](#a-proposer-that-cannot-write) without it.
- **A host counts only the time that it was awake,** so it blames nobody for its own pause.
- **Storage:** a host whose probe hangs says so. It is dropped only if the proposer's own probes
  have been quick for `--suspect-after`. So a stall of the whole file system drops nobody.
- **Outsiders** take over only when the log has halted, the old hosts refuse connections, or the
  heartbeat file has stood still for twice `--suspect-after` and a little more. Refusals never count against
  a heartbeat file that keeps changing. An evicted host comes back once it can reach those that it fell out with.

## Whose link is it?
A leader that lost 10% of its packets, with `--suspect-after 1s`, had one job open 35 epochs. Each died of a link between two nodes that
timed out. A host accused another only after that same link had broken in two epochs running, and then the junior of the two went, which
was the sound one. Now a host adds up its broken links over all futile epochs, and accuses everybody at their other ends. The lossy host is
then in the most conflicts. The same schedule, the check's 200027, took 7 epochs, and 200058 took 7 in place of 23.

With 30% loss, and such a short `--suspect-after`, a host is dropped before the judge has seen a round of silence. It keeps rejoining, after
pauses that double: 200050 took 23 epochs, and 19 before.

On [125 machines](scale.md), while the index filled three slow links, a sound host was dropped for 20 s. No log said why. The likely
cause is one ping, between it and a sick host, that went unanswered: each was then in one conflict, and the sound one was the junior. Now
both say with how many hosts their links have timed out, and that breaks the tie. The proposer also logs the accusations.

## A proposer that cannot write
The [independent check](independent-check.md) twice saw a job stand still for 240 s when no write of the leader's host returned.
We blamed the judge, which takes no evidence while the leader's storage is stalled. That was wrong: the judge had its verdict within
seconds. But the leader's host was also the one to append the next view, and that write hung like the others. Its look-ups still
worked, so it never called itself stalled, and every other member left the proposal to it.

| Option | |
| --- | --- |
| Count a proposal that hangs as a stall of that host | Not built. The next member drops a stalled host only if its own probes are quick, so a second sick host would stop the job just the same. |
| Make the probe a write | Not built. It has the same flaw, and is a write a second from each of the first few hosts, for ever. |
| Let members take turns | Chosen. It does not ask why the senior has failed to propose. |

Once an epoch is called for, one more member may propose after each wait of twice `--suspect-after` and a little more, which is the time
that outsiders already wait before they take over. It leaves out the seniors that it has passed. Its clock runs only while storage answers
it, so a stall of the whole file system still drops nobody. The two schedules now end after 50 s and 44 s.

## Options not built
These were set aside by reasoning, not by measurement.

| Option | Why not |
| --- | --- |
| Every host sends heartbeats to the leader | One process would talk to all. |
| A ring alone | Fifty adjacent hosts would be found two at a time: 25 timeouts. |
| SWIM | No agreed view, and its indirect probes hide just the partial cuts that stop a shuffle. |
| Every answer carries its host's entry | About 43 KiB on each link for each call at 1,000 hosts, against 250 bytes of bits. |
| Heartbeats as files | A thousand writers, and a stalled file system would look like death. |

## What the simulator found
All in the first version (a5211d5). The first three were mended in ce72277.
1. A host that was cut off before it heard of its first epoch later joined with the same nodes,
   which had by then left a view. Now an applicant that misses an epoch replaces its nodes (seed 447).
2. When every member was cut from storage, outsiders that had storage waited for ever, because
   the members still answered (29 of 20,000 seeds).
3. Partial cuts were judged on the first accusation. Heartbeats time out before nodes' links do, so
   the wrong host went first. With a one-way cut, the small side, which could hear the large one,
   beat it, and work stopped for 28.9 s. Now a verdict on conflicts waits for the later evidence.

Real processes found two more. The sweep for orphans killed the `tee` of a shell's `2> >(tee log)`.
And a host that met two unrelated faults in a row stayed out for 20 to 30 s; the back-off is now half that.

## Measured in the simulator
These figures are from when it ran the production log too, so its requests to storage were file calls. It [now has a model](control-plane.md#a-third-pass).

`logstep-membership-sim seeds 10000`: 152,216 faults and 55,524 epochs in 785 simulated hours; all pass.

`logstep-membership-sim scale HOSTS`, one seed, 8 nodes a host, `--suspect-after 10s`, first packets up to 3 s
late. Seconds are simulated, until work goes on. The next three are the most of any one host (bytes:
of a sample of 64). No healthy host was dropped. The simulator has no limit on CPU or bandwidth.

1,000 hosts:

| | Seconds | Epochs | Peers | Messages | KiB | Storage requests, all hosts |
| --- | --- | --- | --- | --- | --- | --- |
| start, spread over 10 s | 10.8 | 1 | 10 | 1100 | 1044 | 3516 |
| a minute without faults | 60.0 | 0 | 10 | 200 | 4 | 6599 |
| one node killed | 0.7 | 1 | 10 | 102 | 433 | 630 |
| 10 killed, 10 paused, 50 cut | 17.9 | 1 | 12 | 310 | 582 | 2933 |
| all 70 come back | 2.1 | 1 | 15 | 329 | 826 | 932 |

8,000 hosts:

| | Seconds | Epochs | Peers | Messages | KiB | Storage requests, all hosts |
| --- | --- | --- | --- | --- | --- | --- |
| start, spread over 10 s | 10.9 | 1 | 14 | 1486 | 11451 | 21114 |
| a minute without faults | 60.0 | 0 | 14 | 200 | 4 | 660 |
| one node killed | 0.7 | 1 | 14 | 148 | 4528 | 1250 |
| 10 killed, 10 paused, 50 cut | 14.3 | 1 | 16 | 415 | 5158 | 6953 |
| all 70 come back | 3.3 | 1 | 21 | 502 | 5101 | 236 |

Peers and messages grow with the logarithm. Bytes were the member list, one to three times over each link.

A peer that has the view before is now told only [what has changed](../crates/collective/src/membership/change.rs), with a digest of the result. At 1,000 hosts, a killed node then costs a host 14 KiB in place of 433, and the loss of 70 hosts 149 in place of 582 (one seed).
At 8,000 the simulation was given up after six minutes on a shared core, since each host now builds its own copy of each view. The log still has every view whole.

## Haste while the job only waits
On 32 hosts with a pause every 10 s, a campaign of 30 s lost most at the end of its map. A silent host held finished tasks, and all others waited out `--suspect-after` for it.
Dropping a host from a campaign costs only its own work. So the leader now asks all hosts for [haste](streams-of-failures.md) if the map has nothing left to deal, no host that answers has a task, and no unsaved task is older than 20 s.
Its host could simply have accused the silent ones. But the leader cannot tell a silent node from those below it in the tree, and to accuse a host that answers gets one of the two dropped.

`bench/many-hosts --hosts 32 --patients 210 --every 0 10 --fault pause --seed 90217` then took 33.9 s against 30.5 s when calm, or 1.11 times, where the goal is 1.05. That is one run on a crowded machine, and its build also has teams of several.
The second pause was waited for for 5 s in place of 10. What is left is the third, which met one of the last errands, and those wait 3 s for a silent node.

## Hosts that cannot reach a few others
We tried 18 seeds of 24 or 96 hosts with 12 to 60 pairs cut. Where the hosts lose each other too, all settled within five views, since a host rejoins only once it hears those that it was in conflict with.
Where only their nodes do, one seed of two had a view every 10 s for good. This simulator has no probation, which would lengthen those turns. That is not mended.

## A loss a second
`logstep-membership-sim losses 1000 60` kills or pauses a host each second, while two sound neighbours cannot reach each other. Before one of those was dropped, the roll call had to bring no news for 3.6 s, which it never did.
So no view opened for 50 s, and no loss was mended. An overdue view now waits only for news of the conflict itself, and the longest wait is 9 s.

Each loss also gives two hosts a new neighbour. Where a first packet took up to 7 s, haste dropped a sound one among 200, as it probably had on 499 real machines. A neighbour that has never been heard now gets the whole of `--suspect-after`, unless another accuses it.
Each figure is of one seed. [Real machines](499-machines.md) then lost 1,022 hosts in three runs, and no sound one was dropped.

## Measured on real processes
8 hosts of 8 nodes in the rig, on MooseFS, `--suspect-after 10s`, with tasks of 1 s and
`--save-every 500ms`. Other work kept the machine's load at 40 to 350 on 32 cores. Three runs each.
The fault strikes the leader's host, but for two of the three node kills.

| Seconds until | the new epoch | its first saved phase |
| --- | --- | --- |
| A node killed | 0.09 to 0.13 | 0.73 to 0.87 |
| A host killed | 0.04 to 0.12 | 0.82 to 0.86 |
| That host started again | 0.12 to 0.15 | 0.80 to 1.04 |
| A host paused | 9.8 to 10.2 | 10.4 to 11.0 |
| 3 hosts cut from 5 | 10.0 to 11.0 | 10.7 to 11.6 |
| A host cut from storage | 10.5 to 10.8 | 11.2 to 11.6 |
| Two hosts cut from each other alone | 11.5 to 12.5 | 12.1 to 13.03 |

The last row is the tight one: only a node's link can notice, and a ping and a roll call follow.
Before 0b84116 it took 12.7 and 12.9 s. The other rows were measured before that commit.

300 one-node hosts on loopback, one run: the first epoch came 0.2 s after the last launch. With 10
killed and 50 paused at once, one epoch of exactly the other 240 came after 11.9 s.

## Known limits
- A host whose two neighbours fail together has nobody to vouch for it. It must answer a roll call
  within 0.6 s (3.6 s at 1,000 hosts), or it is dropped and has to rejoin.
- Probes are held to about 100 a second in all. At 1,000 hosts, one that is cut from storage alone
  can so take 10 s longer to notice, and at 8,000 hosts 80 s.
- Only hosts with the same host list and radix work together. Others wait for the job to end.
