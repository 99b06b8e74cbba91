# Loading shared files

Code: `crates/collective/src/swarm`, driven by `crates/net/src/allgather`. The figures are from before [links were
encrypted](encryption.md). A *lease* here is some chunks that one host is to read, and has nothing to do with [the
leases that were removed](leases.md).

**The problem.** Every host needs the same 2 GB. On a rig of 16 hosts, having every node read a 32 MiB file took
5.75 s, 16 times one host's read, and that grows with the hosts. So storage must serve each byte once, and the hosts
pass it round. Each still has to take in the whole file, so the floor is its size over the slower of storage and link.

**Options.** All three use the same links and the same 512 KiB chunks, and overlap reading with sending.

- *Ring.* Each host reads a slice, and passes all that it gets to its neighbour.
- *Bruck.* Each host reads a slice, and sends 2^k slices to the host 2^k places away. We pipelined it by chunk, so no
  round waits for the one before.
- *Pull by chunk.* Each host subscribes to the hosts 1, 2, 4... places on, hears what they have, and asks for the rarest
  chunks. The first host, the *read planner*, leases runs of chunks to about log H readers, as fast as each passes them on.

The schedules and the script that races them are at 136a436 (`crates/net/examples/allgather_race.sh`). 256 MiB from
MooseFS to 16 hosts in network namespaces, every link 500 Mbit/s each way, on 32 cores that others were using too. The
link's rate gives a floor of 4.5 s. Seconds until the last *healthy* host was done, in three alternating runs:

| | Ring | Bruck | Pull |
| --- | --- | --- | --- |
| All hosts alike | 5.35, 5.30, 5.91 | 5.70, 5.60, 5.63 | 5.40, 5.12, 6.15 |
| One reader's link at a tenth | 45.2, 45.8, 45.7 | 46.4, 45.6, 44.9 | 5.93, 7.12, 5.48 |

**Chosen: pull.** With equal hosts nothing separates the three. With one slow host, a schedule runs at that host's pace,
because it gives every host the whole file to send. Pull also needs nothing new for a host that comes late or dies.
It costs a request for each chunk, batched notices, and much more code. f7c2c5a removed the schedules.

## Against the floor

`bench/allgather`: the time over that of one host reading the file alone, and the bytes on the file server's link over
that read's. Each figure is one run.

| Hosts | File | Links | Time | Served | |
| --- | --- | --- | --- | --- | --- |
| 16 | 512 MiB | 800 Mbit/s | 1.09, 1.10, 1.09 | 1.00 | at raised priority |
| 16 | 512 MiB | 800 Mbit/s | 1.46, 2.25, 1.67 | 1.00 | at normal priority, on a machine with no idle core |
| 8, of 8 nodes | 2 GiB | 1,000 Mbit/s | 1.30, 1.12 | 1.00 | beside the next row and other work |
| 64 | 128 MiB | 200 Mbit/s | 1.24, 1.31, 1.35 | 1.01 | only 256 chunks |
| 16 | 32 MiB | 800 Mbit/s | 1.98, 1.59, 1.70 | 1.00 | 0.23 to 0.36 s over the floor |

A chunk is stored whole at each of up to log H hops, which costs a small file more than a large one. The swarm's own simulation,
which knows nothing of CPUs or TCP, gives 1.03 for 2 GiB on 1,000 hosts with storage at 0.8 of the link's rate, and 1.07
with the two equal.

## What we got wrong

- *Fixed slices* were the plan. But a slow host's slice is late for everyone, however the rest travels. Hence leases.
- *A slow read planner* then held everyone up: 13.6 and 19.0 s in the race above. A reader sized its lease by its last 200 ms,
  most of which it had spent waiting for the read planner, so leases shrank just when they should have grown. Counting only
  its busy time (a1c3e1d) gave 7.0 and 8.2 s. A slow read planner then still cost the others 2 to 3 s; see [Sick hosts](#sick-hosts).
- *Pacing a reader by its subscribers* ties two hosts together: the simulator showed the quick one taking ten times the
  floor. With two hosts there is now no pacing.

## Choices made by reasoning

- **Read-ahead** would fetch another reader's bytes. Leases descend through the file and are at most 8 MiB, so that no
  reader looks sequential. Each turns the kernel's read-ahead off, and asks for just its own range ahead of the read.
- **CPU.** A chunk is received into a buffer, checked, and written to the memfd; `sendfile` sent it on, until [links were encrypted](encryption.md). In a profile of
  one host the largest item was the kernel's allocation of pages, at eight times the checksum.
- **Sealing** uses `F_SEAL_FUTURE_WRITE`, since `F_SEAL_WRITE` fails while a socket holds any of the pages.

## Sick hosts

**The problem.** On 125 machines, five sick hosts made the index take 58 s instead of 23. The simulation had missed that, because
its requests and notices never waited behind chunks. Once they did, it gave 58.3 s against 22.0 with five sick readers among 125, and with a read
planner at 2 Mbit/s the others had not finished after ten minutes. There were three causes:

- A chunk that a slow reader *had* counted as safe, so everybody waited for it to cross that one link. The link was
  full of other chunks, which its subscribers could have had anywhere.
- Every lease crosses the read planner's link, behind chunks.
- Among 16 hosts, each had four suppliers and there were five readers. Five sick hosts can be all of either.

**Chosen: a reader that is left idle chooses for itself.** After half a second and the time of its own last lease, it reads chunks
that no prompt supplier has, working down from a random place. That covers a slow or lost read planner and a slow, hung or lost
reader alike. So the read planner's table of loans, its doubts and its recall are gone: it deals each chunk once and forgets it. Besides:

- A supplier whose last request was overdue is asked only for what no other has.
- A host that is 128 chunks behind a supplier reads nothing.
- A reader that ran dry while it waited for a lease asks for a longer one, so a read planner that is only somewhat slow costs no second reads.
- Every host has at least ten suppliers, as it had from 513 hosts on.

The sound hosts' time and storage's bytes, over those of a calm run. In the simulation, the five have links at 0.002, 0.01,
0.05 and 0.1 and a processor at a tenth, and among 8,000 another 79 are sick in the same ways. It has no model of loss.
`HOSTS=125 CHUNKS=4096 cargo test -p logstep-collective sick_hosts_in_a -- --ignored --nocapture`:

| The sick include | 16 hosts, 2 GiB | 125 hosts, 2 GiB | 8,000 hosts, 128 MiB |
| --- | --- | --- | --- |
| Five readers | 1.02, 1.00 | 1.06, 1.00 | 1.26, 1.05 |
| The read planner, by its link | 1.03, 1.02 | 1.04, 1.04 | 1.33, 1.55 |
| The read planner, by its processor | 1.02, 1.00 | 1.03, 1.00 | 1.33, 1.09 |
| The read planner's link, from mid-run | 1.06, 1.03 | 1.06, 1.05 | 1.36, 1.52 |

The last column is of a file whose floor is 1.3 s, because a run with 1 GiB had not ended after 20 minutes. Its 1.55 is 141 chunks read twice, and among 125
hosts it was 150 to 190. So the cost seems not to grow with the file, but that is not shown at 8,000.

On the rig, `bench/allgather --sick --small --mib 256 --mbit 100`: 16 hosts, with links at a hundredth, a twentieth and a tenth, one that loses 5%,
and a processor at a tenth. Seconds until the last sound host had the file, and the bytes served over the calm run's, in three rounds on two cores of a crowded machine:

| | 40ce9da, one run | Now | Served |
| --- | --- | --- | --- |
| No sick host | 25.4 | 25.8, 27.8, 25.8 | |
| Sick readers | 77.9 | 27.3, 28.6, 27.9 | 1.01 |
| The read planner at a hundredth | stopped after some five minutes | 29.1, 29.7, 28.1 | 1.11, 1.05, 1.09 |

**The 6 s over the floor** that 8,000 nodes on 125 machines took is not mended. The simulation puts the swarm at 2% over its floor there. Those hosts took 20 s with
one node and storage not throttled, 23 s with 8 nodes and 26 s with 64. So their one core seems to be the limit, which the starting nodes share. We have no profile of it.

**What failed.** Leases sized by the read planner's delay grew without need, since reads end in bursts that look like a high
rate; with 400 chunks under way, a new read planner dealt 348 of 1,000 again. Readers that chose for themselves followed on each other's
heels, and read up to 45% twice; now one that finds its chunk on offer jumps elsewhere, and all take less as less is left.
Waiting until *nothing* was on its way before choosing left most readers idle for good, at 1.74 times the floor.

**What it costs.** The price of not conferring is a few percent read twice when the read planner is sick. On links of 100 Mbit/s, where a chunk takes 42 ms a hop,
even a calm simulation reads 1% to 3% twice. Ten suppliers make a small file slower among few hosts: 32 MiB on 16 takes 2.2 times its floor of
0.34 s in the simulation, and 1.7 times with four.

## A surprise

The check that a file did not change while it was read failed on files that nobody had touched. MooseFS keeps whole
seconds, and sets a file's last time up to a second *after* it is synced and closed. Planning now waits for such a time
to be three seconds old.
