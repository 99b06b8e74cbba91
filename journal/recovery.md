# What a failure costs

`bench/recovery`, at 64 nodes on 8 hosts. Each host is confined to one core, so a lost host's share is really lost.

## Until work goes on

`bench/recovery outages`, on the rig with `--suspect-after 10s`, while mappers keep every core busy. Map threads work
on through a fault, so "a task finished" would prove nothing. The clock stops when the last epoch that the fault
brings about has saved a task. Each job then gave the right output with its fault still in place.

| Seconds | Quiet machine, 6ab99f3 | Load over 100, 71d3bb8: worst of 3 | Goal |
| --- | --- | --- | --- |
| A node killed | 0.41, 0.44, 0.39 | 0.67 | 3 |
| A host killed | 0.64, 0.24, 0.21 | 0.34 | 3 |
| The leader's host killed | 0.22, 0.27, 0.28 | 0.49 | 3 |
| A node paused | 10.48, 10.40, 10.38 | 10.47 | 13 |
| The leader's host paused | 9.88, 10.00, 9.93 | 9.89 | 13 |
| 3 hosts cut from 5 | 10.78, 11.07, 10.90 | 11.04 | 13 |
| The leader's host unheard | 9.89, 9.89, 10.22 | 10.96 | 13 |
| The leader's host deaf | 10.45, 10.65, 10.38 | 11.45 | 13 |
| 2 hosts cut from each other | 12.48, 12.44, 12.33 | 12.75 | 13 |
| The leader's host cut from storage | 10.58, 10.58, 11.05 | 11.71 | 13 |
| Another host cut from storage | 10.79, 10.88, 10.65 | 11.27 | 13 |

On the quiet machine every fault took one epoch. The partial cut is the tight one: a node's link must time out, and a
ping and a roll call follow. In one earlier round, at a load of about 350 on 32 cores, it missed the goal with 13.61 s,
and so did 3 hosts from 5, with 13.40 s.

## A campaign that keeps losing its leader

`bench/recovery campaign` kills the leader's host every 30 s, and starts it again 10 s later.

**The first try found a bug.** On a crowded machine, 6 patients took 415 s without faults. With them, after 585 s and
38 epochs, only 716 of 2,149 tasks were saved, in two phases, and we gave up. Each epoch's director counted
`--save-every`, and the time between waves, from its own start. So epochs of 10 and 20 s never saved, and sooner or
later each host died with all that it had done. The random schedules save every 500 ms, and could not see it.

Since 71d3bb8 a node keeps the age of its finished tasks, and tells each new leader. We did not build the two other
cures. A save at every epoch would write reads that a wave is about to reduce, and the time of the log's last record
would mean comparing two hosts' clocks.

| | No faults | With faults | Ratio (goal: 1.25) |
| --- | --- | --- | --- |
| 34 patients, quiet machine, 6ab99f3 | 717.1 s, 719.3 s | 821.9 s, 822.6 s | 1.15, 1.14 |
| 2 patients, crowded machine, 71d3bb8 | 88.1 s | 106.5 s | 1.21 |

An eighth of the cores for a third of the time accounts for 1.04. We take the rest to be the dead host's unsaved work.

**The first row is not the whole measurement.** We sized it for five minutes from [the campaign's](campaign.md) rate,
and it took twelve. We do not know how much of that is the machine (an AMD EPYC, with four campaigns side by side) and
how much is eight nodes to a core. Our time limit so ended it in the third round, before the VCFs were compared, and
it left no file in `bench/results`. In the second row the VCFs were the same, and accurate.

## Known limit

The report's `tasks_run` and counters fall short when a leader dies, since what it gathered after its last record dies
with it. The second row's faulty run counted 987 of 1,073 million bases.
