# What a failure costs

These figures are of the first version, up to 1202b75, which still had leases and ticks in lock step. For what came after, see
[silent hosts](silent-hosts.md) and [cells](cells.md). The campaign now has 16 hosts, and pauses as well as kills.

`bench/recovery`, at 64 nodes on 8 hosts. Each host is confined to one core, so a lost host's share is really lost.

## Until work goes on

`bench/recovery outages`, on the rig with `--suspect-after 10s`, while mappers keep every core busy. Map threads work
on through a fault, so "a task finished" would prove nothing. The clock stops when the last epoch that the fault
brings about has saved a task. Each job then gave the right output with its fault still in place.

| Seconds | Quiet machine, 2b3472b | The same before [leases were waited out](leases.md), 6ab99f3 | Load over 100, 71d3bb8: worst of 3 | Goal |
| --- | --- | --- | --- | --- |
| A node killed | 1.18, 1.12, 1.13 | 0.41, 0.44, 0.39 | 0.67 | 3 |
| A host killed | 1.15, 1.12, 1.14 | 0.64, 0.24, 0.21 | 0.34 | 3 |
| The leader's host killed | 1.13, 1.17, 1.10 | 0.22, 0.27, 0.28 | 0.49 | 3 |
| A node paused | 10.49, 10.61, 10.54 | 10.48, 10.40, 10.38 | 10.47 | 13 |
| The leader's host paused | 9.73, 10.09, 10.33 | 9.88, 10.00, 9.93 | 9.89 | 13 |
| 3 hosts cut from 5 | 10.43, 10.70, 10.55 | 10.78, 11.07, 10.90 | 11.04 | 13 |
| The leader's host unheard | 10.22, 9.77, 10.23 | 9.89, 9.89, 10.22 | 10.96 | 13 |
| The leader's host deaf | 10.83, 10.81, 10.77 | 10.45, 10.65, 10.38 | 11.45 | 13 |
| 2 hosts cut from each other | 12.42, 12.29, 12.39 | 12.48, 12.44, 12.33 | 12.75 | 13 |
| The leader's host cut from storage | 11.60, 12.23, 12.28 | 10.58, 10.58, 11.05 | 11.71 | 13 |
| Another host cut from storage | 11.85, 11.48, 11.33 | 10.79, 10.88, 10.65 | 11.27 | 13 |

On the quiet machine every fault took one epoch. The partial cut is the tight one: a node's link must time out, and a
ping and a roll call follow. In one earlier round, at a load of about 350 on 32 cores, it missed the goal with 13.61 s,
and so did 3 hosts from 5, with 13.40 s. At 2b3472b eight kills at a load of about 250 took 1.25 to 1.91 s.

**One round missed the goal for kills**, with 5.97, 4.38 and 6.94 s at b028c0c. We suspected the new wait for leases,
but it was the epoch's own record that was late. A new MooseFS stalls once, for 7.6 s, when eight hosts first write at
once, and a few lines of Python without logstep bring that about. Older builds had met it in their first save, before
the fault; why this one often meets it later we do not know. The benchmark now provokes the stall before the job starts.

Someone who did not write that change checked it. On four new rigs without logstep, the first burst of `dd` took 7.5 to
9.5 s, and the next four 0.3 to 0.6 s each, so the stall is the server's. Goals, faults, workload and clock are unchanged.
That the missed round met this stall was not reproduced. A kill during a stall of storage is no longer timed, and waits it out.

## A campaign that keeps losing its leader

`bench/sick-hosts --trial losses` is this benchmark now. As `bench/recovery campaign`, it killed the leader's host every 30 s, and started it again 10 s later.

**The first try found a bug.** On a crowded machine, 6 patients took 415 s without faults. With them, after 585 s and
38 epochs, only 716 of 2,149 tasks were saved, in two phases, and we gave up. Each epoch's coordinator counted
`--save-every`, and the time between waves, from its own start. So epochs of 10 and 20 s never saved, and sooner or
later each host died with all that it had done. The random schedules save every 500 ms, and could not see it.

Since 71d3bb8 a node keeps the age of its finished tasks, and tells each new leader. We did not build the two other
cures. A save at every epoch would write reads that a wave is about to reduce, and the time of the log's last record
would mean comparing two hosts' clocks.

| | No faults | With faults | Ratio (goal: 1.25) |
| --- | --- | --- | --- |
| `--patients 18`, 2b3472b | 333.3, 330.7, 297.3 s | 369.6, 369.3, 321.6 s | 1.11, 1.12, 1.08 |
| 14 patients, 2b3472b | 238.5, 242.9, 206.9 s | 267.1, 262.2, 221.2 s | 1.12, 1.08, 1.07 |
| 14 patients, b028c0c, one round at a time | 233.5, 227.1, 199.8 s | 248.2, 251.7, 221.2 s | 1.06, 1.11, 1.11 |
| 34 patients, 6ab99f3, VCFs not compared | 717.1, 719.3 s | 821.9, 822.6 s | 1.15, 1.14 |

All on a quiet AMD EPYC. A round's two runs go side by side on cores of their own. Unless noted, so do the first
two rounds. In all rows but the last, every VCF equalled the serial run's.

An eighth of the cores for a third of the time accounts for 1.04. We take the rest to be the dead host's unsaved work.

## Counters

The job's counters used to go in the record *after* the one that saved their tasks, and died with a leader in between:
one faulty run counted 987 of 1,073 million bases. A commit then waited one tick, in which the nodes added up the counters
of just the tasks that it saved. They now [come with the answers](teams.md#counters). Every run of 14 patients counted exactly the 7,509,602,100 bases that were simulated.
Sending them with each claim would do too, but the leader would hold an entry for every unsaved batch.

`tasks_run` and the times still fall short when a leader dies. Counters can be off where another attempt beat a part of
a batch of tiny tasks, and a reducer's are added again when its wave is.
