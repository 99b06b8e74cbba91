# Streams of failures

Code: `pacing.rs`, `saves.rs` and `activity.rs` in `protocol/src/coordinator`, `verdict.rs` and `haste.rs` in `collective/src/membership`, and `output/src/begun.rs`.

## The problem

At 74314151 one failure cost a second or two, but a steady stream of them stopped a job. Each part of the design waited for a calm that never came:

- A save was all or nothing, and any new epoch began it again. With a kill every 20 s, one patient's 0.65 GB of reads caused 3.3 GB of writes, and nothing was saved.
- A verdict waited until no member was in doubt. While one host after another fell silent, none was dropped and no wave ended.
- SIGTERM to one host, as from a reboot, stopped them all.

The rule now is that **whatever a loss destroys is kept much shorter than the time between losses.** The leader knows that time from the last four losses.

## Leaving

A host that gets SIGTERM takes no more tasks, saves what it holds in slices of about a second, and exits with 75. The others go on. Slurm signals all hosts at once, and then
nobody is left to go on, so the launch ends with all work saved, as before. [An open roster](open-roster.md) has the case of the last to leave.

## Saves in slices

| Option | What came of it |
| --- | --- |
| Each node sizes its own slice by its own rate of writing | Built, and dropped. A node's rate depends on its place in its host's queue, and a floor that suited one job livelocked another. |
| **The leader sizes all slices, by how long the last took** | Kept. A slice is to last a tenth of the gap between losses. One that is cut off counts as half done, so sizes fall until one ends. |
| Saves as spills that a node owns, which outlive epochs | Not built. It would save the one slice that a loss now destroys, a tenth of the gap, and needs a second way for files to become part of the job. |

So a new epoch keeps what is *committed*, not all that is synced.

## Short waves

A wave of any stage is to last a quarter of the gap. 74314151 limited only the first stage, so a long second stage never ended under a kill every 5 s.
Short waves alone were not enough either. Maps went on at full speed, took the cores, and made ripe groups wait until `--save-every` had them saved, only to be reduced a moment later.
So maps are held while the waves are behind.

The other way is a reduce that outlives its epoch, so that a loss costs only the lost host's range. **It is neither built nor measured.** It should win where waves cannot be short:
on thousands of hosts, whose waves have large fixed costs, and in a job with a few huge keys.

## Losses in the log

Each node used to remember the losses that it had seen. So a job that kept losing *all* its hosts knew of none, and began the same long wave in every launch.
Now each epoch's record carries the last four on (`protocol/src/losses.rs`). That also replaced a look back into the log, by which a leader learnt of a crash.
A new leader still lacks the timings of waves, so it takes the less, the more epochs have saved nothing.

| A lone host, and a `stream` job whose reduce takes 42 s | Before | Now |
| --- | --- | --- |
| Killed every 5 s | no output after 24 launches | 49 s in 10 launches, with the right answer |

Each is one run, side by side on crowded cores, which slowed the calm run too. The loss of a single node does not count, since a reducer that crashes would then have its waves cut.

Seed 400000000441 showed two more faults. We had put it down to its many packs, which only made planning slow:

- A wave was given four times its planning, even if that outlasted the gap between losses. It now gets its planning and half a gap at most.
- **The cluster shrank with each loss, down to one host.** Hosts join between waves, or with the epoch of a loss. But a loss starts a new roll call,
  and the view followed before the waiting hosts had answered that. Their answer to the call before now counts, if it is fresh.

That seed passes now, but so may any seed after any change. The 199 around it took 29,800 simulated seconds before, and all 200 take 30,615 now, so the usual case has gained nothing.
One large patient and MooseFS were not timed again.

## Verdicts with a deadline

A roll call now ends on time. It drops those that are surely silent, and carries the doubtful into the next view, where their silence goes on counting.
After two confirmed silences in a row, hosts are also suspected sooner. One silence is not enough: that dropped hosts which were only starved of cores.
The shorter wait grows again with each gap that turns out to be harmless.

## Joining the output

A file that several hosts join used to start from nothing when one of them was lost, so one large CRAM file never got finished. An epoch now takes over the file that the last began,
and keeps the stretches that are synced. What is left of the problem is in [its page](bugs/storage/large-outputs-02-assembly-restarts-from-zero.md).

## What the simulator's streams found

Seeds from 400,000,000,000 on have a long job, with kills, pauses, departures and late joiners throughout, and check that saved work keeps growing. They found three things that no single fault shows:

- In a small cluster each host was lost before `--save-every` was over. A save is now due after half a host's mean life.
- Pauses that hit all hosts in turn had each of them excluded. A host is now compared with the median.
- The last clean-up removed files one at a time, which on slow storage stalled the end of the job.

## Figures

`call --cram` on hosts that share one machine and a modelled file server, which is the bottleneck. Victims are drawn at random, the leader too. A killed host is started again after 3 s,
and a paused one wakes after 15 s. Each figure is one run, on four crowded cores. Every run that ended gave the right answer.

| | 74314151 | Now | Over the calm time | Goal | MB written, then and now |
| --- | --- | --- | --- | --- | --- |
| 32 hosts, calm | 145 s | 146 s | | | 168 and 169 |
| A kill every 10 s | 8% saved at 300 s | 160 s | 1.10x | 1.25x | 2,430 and 180 |
| A pause every 10 s | nothing saved at 300 s | 165 s | 1.13x | 1.25x | 2,625 and 172 |
| A kill every 5 s | 39% saved at 300 s | 214 s | 1.47x | 2x | 1,850 and 320 |
| A pause every 5 s | 60% saved at 300 s | 291 s | 1.99x | 2x | 188 and 386 |
| One patient on 16 hosts, calm | 281 s | 298 s | | | 720 and 672 |
| A kill every 20 s | nothing saved at 400 s | 517 s | **1.73x** | 1.5x | 3,254 and 802 |

![Throughput under a stream of failures](streams-of-failures.svg)

A pause every 5 s is at the edge of its goal, and a build with only a slightly weaker hold on maps did not finish. An earlier review, with quieter cores, saw 74314151 end under a kill every 10 s, in 1.2x.

One patient misses its goal. [Its later figures](#one-large-patient) are below.

## On MooseFS

With 16 hosts and a real server at 50 Mbit/s, the calm job took 153 s. Under a kill or a pause every 10 s it was at first cut off at 300 s. The cause was [the throttle](throttle.md).
Each epoch began with a fresh burst of reads, and the window never fell below twelve tasks, which fill so slow a server's queue. A small wave then took 5 s in place of 0.15,
and none got through between two losses for the first 67 s. So tasks were saved first, which filled the link further.
The window now outlives an epoch, and may fall to three while hosts keep being lost.

| A fault every 10 s | Before | Now | Over the calm time | Goal |
| --- | --- | --- | --- | --- |
| A kill | 260 s, and once over 300 s | 232 s | **1.52x** | 1.25x |
| A pause | over 300 s | 225 s | **1.47x** | 1.25x |

Each is one run on three crowded cores, and gave the right answer. They also had `--save-every auto`, which the calm run had not. With the throttle's change alone, kills took 228 s, in a run whose answer was not checked.

## One large patient

One patient on 16 hosts, with storage at 6.5 MB/s and a kill every 20 s, took 560 s at 091957ff, on two crowded cores. Its timeline showed two wastes:

- **Short waves read their input three times over:** 1,522 MB of packs, where 553 were written. Each wave read a block or two of each of 240 stored runs, and a block had 64 KB.
  That cost does not fall with a wave's size, so the leader cut the waves further, to 30. A small run now has about 512 blocks, of 4 KB at least.
- **Waves were lost while they waited for a save.** A wave that reduces part of a group can be committed only once the group's tasks are saved, and that save outlasts the gap between losses.
  Now the save comes first. And a lone group whose tasks are being saved is cut at once, without an attempt at the whole.

| | Time | Over the calm time |
| --- | --- | --- |
| 091957ff | 560 s | 3.3x |
| Small blocks, the save first, and no further cut of a wave that took up to twice its time | 504 s | 2.9x |
| **Small blocks, the save first, and a lone group cut at once** | **374 s** | **2.2x** |
| The same, without the early save of [the rule of two gaps](memory-and-saves.md#--save-every-auto) | 421 s | 2.4x |

Each is one run, and gave the right answer. The calm job takes 172 s now, and took 175 at an earlier build, when the same kills cost 444 s. So single runs differ by a quarter, and the changes' own gains are not told apart.
Bytes are steadier: reads fell from 2,124 MB to 766. The second row's last rule led to two attempts at a whole wave, and was dropped. That run also lost its join twice.

**The goal of 1.5x is missed, and this design cannot meet it.** Mapping and saving end at 217 s, the waves at 298, and joining and reading back take the rest.
By their bytes alone, the lanes, the save and the join need about 1.95x. These ways on are estimates, and none is built:

| | Estimate | Its price |
| --- | --- | --- |
| Reduces that outlive their epoch | No better than now | They need the same save. Short waves now lose little besides. |
| Parts that are committed over unsaved tasks | 1.55x to 1.7x | A task that runs again must give the same pairs. |
| One whole wave, whose write outlives the epoch | 1.25x to 1.45x | Files would no longer belong to one epoch. It gains nothing where every host writes. |

On MooseFS the calm job takes 159 s. A kill every 10 s takes 218 s, or **1.37x**, against a goal of 1.25x. The second row's build took 201 s. The server received 293 and 208 MB, in place of 362.
A pause every 10 s has not gained: 249 s, or **1.57x**, on a machine with a load of over 200. Even the calm job spends 40 s on its output, in which the server sends 240 MB for 132 of output. We have not found out why.

## What is left

- Reading the output back suffers most: 60 s in place of 20 under a pause every 5 s. It read the output three times over. We have not found out why.
- Under frequent losses each wave still leaves a pack on every host. [Later figures](memory-and-saves.md#--save-every-auto) are with `--save-every auto`.
- The control plane has [fewer mechanisms](one-deadline.md), but is hardly shorter.

## In detail

- While hosts keep falling silent, `--suspect-after` shrinks to an eighth, and at least 1.6 s. Until a silent host is dropped, the others map and save, but waves wait.
- A slice of a save normally takes up to 15 s, or a quarter of a given `--save-every`. After a signal it takes about two seconds.
- Once two hosts have been lost, waves are cut to about a quarter of the time between losses, and slices to a tenth.
- A host leaves a second after SIGTERM at the soonest, and gives a wave that is under way five more to end.
  If all members are leaving, the job is `stopped`, until a host that waits to join launches it anew.
