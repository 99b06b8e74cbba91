# One judge of hosts

Code: `judge.rs`, `judge/` and `probation.rs` in `crates/protocol/src`, and `crates/node/src/meter.rs`.
Tests: `judge/tests.rs`, and `slow_hosts.rs` in `crates/cli/tests/processes`. Benchmark: `bench/sick-hosts`.
Hosts on which work *fails* are judged here too, by [rules of their own](blame.md).

## The problem
A host whose link has fallen to a hundredth answers every heartbeat, and finishes its tasks. But each shuffle passes
through it, so the whole job runs at its pace. On 8,000 hosts, dozens are like that at once.

In 40ce9da each host [judged itself by a probe](probes.md). That worked for one sick host. Three slow processors among 16
had not finished after 150 s and 16 epochs, where 13 sound hosts took 35 s. A review found five causes:

1. Slow nodes were spared only while they were an eighth of all.
2. A probe counted the shuffle's bytes as its own, so a lossy host passed.
3. An excluded host is idle, so it passed its probe and was back in 4 to 10 s.
4. Hosts resigned one by one, and each destroyed a wave.
5. Only a quarter could be excluded.

All five come of one thing: nobody saw all the hosts at once.

## The design
Nodes measure their real work, and the measurements ride on the reports. The leader decides in three steps.

**Is a measurement bad?** It is if it is four times worse than the median host's, and by more than a quarter of a second.
Hosts of different ages differ by a factor of two, and are not sick. There are five gauges: the time of a task, the time
of a write, a shuffle's links, the arrival of the shared files, and silences that end before membership acts on them.

**Is that chance?** Tasks are uneven, so sound hosts get bad marks too. How often they do shows in the streaks of bad marks
that a good one has ended. A host is sick once its streak is three long, and so long that chance would have given it to any
host at all with a probability under 1%. So the same rule serves 16 hosts and 8,000, and even and uneven jobs.

**Does it cost more than it gives?** A slow host is first spared its part in waves, and the last tasks. It then runs up a
debt: the time for which the job waits for it, less its share of the work. It is excluded when the debt passes the cost of an
epoch. All hosts in debt go in one verdict, which waits up to four times as long while others are in doubt. The verdict is
carried out between waves, or once the wave has been held up for as long as it would take to do again.

The leader's host is judged like any other. If it is excluded, the next in the view leads.

### Links
A link is as slow as the slower of its ends, and `TCP_INFO` gives the rate of each link while it had data to send. The
difficulty is to say which end. None of the first three options was built.

| Option | |
| --- | --- |
| Hold each link against the median link, and blame the fewest hosts that cover the slow ones | The leader would need every link, which is some hundred thousand. And a host with a hot range has slow links but is sound. |
| Take each host's best link | A host that shares its capacity among many links looks slow. |
| Time each host in the shuffle | Back pressure makes every host wait alike. |
| Hold the *sum* of a host's rates, which is the most that it can have moved, against the median of the *best* links, which is the least that a usual host can | Chosen. Both errors favour the host, and the tree can add up the evidence. |

Two hosts share their only link, so it cannot tell them apart. If it crawls, the leader orders a save, and compares their writes.
A slow write then convicts at once. It used to get a second chance, like any stuck write. On a loaded machine the repeated save once ended
before a verdict, and with nothing left to save the slow host stayed.

### Loading the shared files
At first the judge knew only whether a host had the files, so it could say nothing until most hosts had them and half as long again had
passed. On [50 machines](scale-earlier.md), links at 2, 20 and 50 Mbit/s thus left in three epochs, between 29 and 84 s. While a slow host is a
member, each new epoch waits some 6 s for its first report, and no task is dealt meanwhile.

Now each host reports the share that it has. Once the median host is halfway, those that are four times behind are marked, all at once.
They leave while the others are still loading, when an epoch costs next to nothing. Marking from the first second was tried in the
model: the two slowest links were then out before the third had fallen 5 s behind.

Once most hosts have the files, the others may take half as long again. We first counted that from the start of the epoch. On
125 machines one was lost late in the load, which left a few seconds to count, and two sound hosts were excluded at 91% and 98%. The
earlier epochs then counted too. [Now](one-deadline.md#one-table) each host reports how long it took, and the limit is four times, as for any gauge.

### Returning
An excluded host does the kind of work that went badly, outside the view: real map tasks on all its threads, whose pairs
are dropped, or a durable write, or a transfer to another host. It must do as well as half the median that convicted it,
three times in a row and over ten seconds. Each relapse keeps it out four times as long. Hosts that have passed are let in together, between
waves, and not once the map is nearly done, unless they would add a quarter.

| Option | |
| --- | --- |
| Let it back after a pause that grows | Not built. Each try of a host that is still sick costs two epochs, and a large cluster always has such hosts. |
| Keep it in the view, with tasks but no range and no relaying | Not built. Its pairs must still cross its link in each wave, so it still holds the wave up. And the router, the tree and the swarm would each need a second kind of member. |
| A trial outside the view | Chosen. A failure costs the job nothing. |

The write and the transfer are a megabyte each, so they are probes in all but name. They differ from the old ones in that
the standard comes from the other hosts' real work, and that no other traffic is counted.

## Wrong guesses
- **That a write under way can be marked like one that has ended.** Early on it looked good, which cleared the debt of a
  host whose write never returned. There is now a third mark, *unclear*.
- **That old writes should be forgotten after 30 s.** A very slow write then outlived every write that it could be held
  against, and one host of two was never found.
- **That a stuck write convicts.** File servers leave a request hanging now and then, on any host. The first only ends the epoch.
- **That each task is a measurement.** A host is dealt neighbouring tasks, which are alike, so a run of long ones looked
  like a streak. Tasks of one deal now count as one.
- **That a deal is over when each of the host's nodes has finished a task.** Where storage is the limit, a slow host of 64 nodes finishes one
  task in several seconds. Its first mark would have taken minutes. Now a deal is also over when a task ends that began after the last mark.
- **That a host which has left is of no more interest.** A link of 1 Mbit/s had its host dropped for silence and let in again five times,
  with a clean record each time. Silences now count across an absence.
- **That three passes in a row show a host to be mended.** A link that fails for 3 s in every 6 passed them between two
  failures. The host kept coming back in a run of 148 s, which took 1.24x. We made the passes span ten seconds,
  and it still came back: a trial's clock started once it had connected, so a cut only made it start late. Connecting now counts.
- **That a slow leader costs no more than another slow host.** The [throttle](throttle.md) took the leader's slow link for a
  congested file server, and held the whole cluster to a quarter of its rate. The judge saw nobody waiting, so the leader
  stayed for 34 s, and the run took 1.20x. We charged the time under the throttle to the leader, and that did
  not help: most of its input was cached, so its tasks were slow too seldom to make a streak. The throttle now disregards a
  request that takes longer than whole tasks do elsewhere.
- **That hosts can be excluded as they are found.** In the model of 8,000 hosts with 80 sick, the first design took eight
  epochs, since the gauges convict at different speeds. Hence the wait for those in doubt.

## Measured
`bench/sick-hosts --seconds 105` at 1f78dc3, and `--seconds 235` for the lost hosts: 16 hosts of one core on the rig, on a quiet machine of 32 cores.
Each figure is a run's time over that of a run without the sick hosts. Two runs went side by side throughout, each on 16 cores of its own.
Every VCF equalled the serial run's, and no sound host was excluded ([raw results](../bench/results/sick-hosts.txt)). A figure with a star had the leader among the sick.

| Trial | Goal | Three rounds | Seconds without the sick hosts |
| --- | --- | --- | --- |
| A slow link, a lossy link and a slow processor | 1.2x | 1.197x\*, 1.01x, 1.02x | 139 to 146 |
| Three processors at a tenth | 1.2x | 0.99x, 1.01x, 1.10x\* | 138 to 144 |
| Five links at a hundredth | 1.2x | 1.02x, 1.16x\*, 1.01x | 158 to 162 |
| A link that fails for 3 s in every 6 | 1.2x | 1.10x\*, 1.01x, 1.10x | 118 to 132 |
| Half the hosts at half speed, against the quick half | 1x | 0.76x, 0.77x, 0.76x\*, and nobody excluded | 200 to 214 |
| A host lost every 30 s, against all 16 | 1.15x | 1.04x, 1.10x, 1.06x | 238 to 254 |

Every goal is met, the first with nothing to spare. A sick leader costs the most. For lack of time, the runs
are shorter than the three and five minutes that we had aimed at. In each campaign that lost hosts, the leader was lost once.
The last two rounds at half speed were run later, at 49ce48e, where `--seconds 105` came to 469 patients instead of 452.

**A sound host was twice dropped from the view,** without being judged, and came back by itself. One left for 10 s in the epoch that removed a leader
with a slow link. The other was the leader, which left for 24 s while another host's link was failing. We have not found the cause of either, and
read only the first lines of each log, so there may have been more.

Earlier builds missed. At c1592d9 the first trial cost 1.35x with the leader among the sick, and the failing link 1.23x to 1.35x, of which about 15% came
from its sound run having the machine to itself. That led to the last fixes to the trial and the throttle, described above. Those runs are in the raw results too.

In the judge's model of 8,000 hosts, 80 that are sick in eight ways are all out within three epochs, and no sound one is
(`cargo test -p logstep-protocol eighty_sick`). The model feeds the production judge with made-up evidence.

## Limits
- Of a wave's writes, only those of saved pairs are timed. A host whose storage is choked while it writes parts of the output is found
  as a stall, which took about 50 s in the independent check.
- With a `--suspect-after` of a second or two, a host that loses 30% of its packets may be dropped before it can be judged. It rejoins ever
  less often, and is named only as lost.
- Among five hosts, of which two had bad links, the independent check once saw a sound host excluded with them (seed 500052). Its rate
  was that of the slowest host, so probably only its links to those two had carried enough to be measured.
- With only two hosts, the evidence is one save, and a verdict can be late. Under heavy load the test of that failed once, which led to the change under [Links](#links).
  Four more loaded runs passed, but two took twice as long as the others, and in one a slow shuffle ran for 67 s before the verdict.
