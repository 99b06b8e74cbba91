# Probes, by which a host judged itself

*Removed in 312b0a6, in favour of [one judge](sick-hosts.md). This page is the record of the design that lost. It can
be built at 40ce9da.*

## The problem
A host whose link has fallen to a hundredth answers every heartbeat, and finishes its tasks. But each shuffle
passes through it, so the whole job runs at its pace. From outside, its neighbours look just as slow.

## Options
Only the last was built.

| Option | Outcome |
| --- | --- |
| Time each host in the shuffle | Back pressure makes every host wait alike, and a hot key looks like a slow link. |
| Read retransmissions from `TCP_INFO` | It shows loss, at both ends, and says nothing of storage or of a low rate. |
| Probe all the time | Thousands of hosts would load the file server for nothing. |
| Probe when held up, and compare with other hosts | Chosen. |

A host that is held up sends a megabyte to a peer and back, and writes one. If that is slow, two witnesses do
the same at once. It resigns if one of them does eight times as well, in three checks. So a congested network or
file server is blamed on nobody. The host's other traffic counts as part of its rate, so that a busy link is not
taken for a slow one.

An excluded host is on probation. It must pass three checks in a row, at twice as strict a limit, and is let in
between waves. Each relapse makes the wait four times as long.

## Wrong guesses
- **That one good reading acquits.** A link that loses 5% is quick now and then, and kept its place for long.
  It now takes two.
- **That asking a witness is cheap.** Over the slow link each check took 1.1 s, and at 2 Mbit/s the answer
  could miss a limit of 6 s altogether. One answer now serves several checks.
- **That the job has begun before it matters.** The first host plans, and with a slow link it held up all
  the others. It now checks itself after a second, and steps aside.

## Measured
`bench/sick-hosts --repeats 2 --patients 160`, on a 32-core machine, before the planner could step aside. The
run was cut off after 10 of its 12 campaigns, so the VCFs were not compared. The goal is 1.15x.

| 16 hosts | Faults from the start | Faults after 10 s |
| --- | --- | --- |
| No faults | 65.5 s | 53.5 s |
| A link at a hundredth | 74.8 s, 1.14x | 59.6 s, 1.11x |
| 5% loss | 61.5 s, 0.94x | 63.5 s, **1.19x** |
| A processor at a tenth | 64.8 s, 0.99x | 61.7 s, 1.15x |
| 13 sound hosts | 63.3 s | |
| All three, against those 13 | 99.6 s, **1.57x** | |

The two calm runs differ by 22%, so only the last miss is beyond the noise.

About 30 s of that miss were lost at the start, and we suspected the planner. With the planner stepping aside and
the quicker checks, the slow leader was out after 3.9 s. That was one run with 24 patients, on four crowded cores,
with the VCFs checked. All three faults then cost **1.29x** (40.7 s against 31.5 s), still a miss. The time was lost
after the map. Neither the lossy host nor the slow processor was excluded in so short a job.

That run flattered us. On the 32-core machine, with `--patients 120 --limit 90`, **neither run with all three faults
finished in 90 s**, where 13 sound hosts took 56.0, 41.3 and 40.1 s. That is over 1.6x and over 2.1x. A third run was cut
off, and no VCFs were compared. With faults from the start, hosts were excluded only after 64, 78 and 86 s. With faults
after 10 s, one went at 15 s and the next at 68 s. So the planner was not the whole cause.
[The next design](sick-hosts.md#the-problem) starts from the five that were found later.
