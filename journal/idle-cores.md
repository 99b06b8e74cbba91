# Idle cores

**The problem.** On 32 cores, one patient left 12% to 16% of them idle, and 1,000 small ones a third. `bench/timeline` says where: it reads the engine's marks, and the CPU time of its processes.

    bench/genome prepare --megabases 600 --depth 30 --seed 77103 --no-serial --work data
    bench/timeline logstep call --reference data/ref.fa --samples data/samples.csv --output out [--cram --gvcf]

All figures are milliseconds of wall time that were lost to idle cores, in single runs on 32 quiet cores. Each stretch has its own change, so the rows say what each gains alone.

## One patient

| Stretch | Before: default | both options | After: default | both | Cause |
| --- | --- | --- | --- | --- | --- |
| Planning | 335 | 228 | 117 | 123 | One thread searched Y for X's words. |
| Loading the index | 286 | 229 | 115 | 118 | Writes to a memfd take its lock, and huge pages came afterwards, with another copy. Threads now fill them through a mapping. |
| The map | 798 | 869 | 587 | 697 | The throttle began with 12 tasks, even on a local disk. A free thread waited for the next tick, even on a lone node. |
| Planning three waves | 216 | 334 | 66 | 76 | The top of the sketches' sum ran on one thread. Threads were started for tiny sketches, and each start waited for the freeing of the last wave. |
| Two saves | 241 | 678 | 31 | 29 | See below. |
| The exit | 112 | 152 | 75 | 77 | One thread of the kernel freed small pages. Large buffers now have huge pages, and go back earlier. |

**Saves.** A sample's evidence is one key, which one thread merged and wrote after all reducers had ended. Its gVCF was written after its one call had ended.

| Option | What came of it |
| --- | --- |
| Cut a key by its orders, so that all threads write | Not built. It leaves the write and the sync, about 70. |
| Start the next stage before the commit | Not built. The ledger would have to know of pairs that are only in memory. |
| Write each call's blocks at once, and order them in the index | Not built. It fails where calls' keys interleave, as in the second stage. |
| **Write runs while more are made** (`Saver::write_ahead`), and long files too (`Heads::write_ahead`) | Kept. It makes more pieces, so it is done only once the map is ending. A run of a failed attempt voids only the piece that it went into. |

## 1,000 small patients

On a host that took our cores away now and then, the map was only 25% to 40% busy. It is now 92% busy, though on a calmer host.

A task recruited a helper whenever a thread was between two tasks. Starting a thread takes the lock of the process's address space, and so did each small run's mapping.
Threads that waited for it looked idle, so more helpers were started. Helpers now wait for a lull, and small runs come from the heap.

The whole job still idles 28% to 38% of its cores, since it takes only 2.5 to 4 s, and its fixed costs are about 1 s. Syncing a wave's small files in batches gave no gain that could be told from noise on ext4.

## Uneven patients on several hosts

Four patients of 1x, 2x, 12x and 3x, on four hosts of eight cores, with both options.

- Ranges were cut by bytes, but a position costs about as much as two bytes of reads, however shallow its sample. `Job::group_overhead` says so. The first stage's reducers lost 1,386 before, and 557 after.
  Their CPU time grew by a seventh meanwhile, probably because two of these cores share a physical one. So idle time overstates what can be gained.
- **A wave that fills the map's tail was a wrong guess.** It started once the last tasks were dealt, and gained 70. But the last patient then needed a wave of its own, whose shuffle and writes cost about 200. It was removed.
- One thread served all links of the allgather, at about 1 GB/s, and loading lost 1,200. Each link of a large load now has a thread, and it loses 340.
- In the second stage one host ends a second after the others. We guessed that it had two samples, and counted each sample as at least half the heaviest. That changed nothing, and was removed.

That job still idles 23% of its cores, against 27% at first. The first stage's reducers lost 700 to 850 in the last runs, so their weights are only roughly right. Writing other hosts' fragments loses 520.

## The kernel's time

A thread was meant to keep the memory for a slice's text. But the two files of a pair asked for slightly different sizes, so it never did, and the kernel cleared new pages for every task.
A count of `munmap` calls by size showed it. By default the job went from 11.38, 11.55 and 11.37 s to 10.53, 10.79 and 11.00, in alternating rounds, and the kernel's time from 16 s to 9.4.
With both options that fell from 17.3 to 12.8, but the one round showed no gain in wall time.

A fifth of `logstep bench shuffle` was the waking of threads, so the router now hands over several blocks at a time. No gain could be told from noise.
Two hosts of four of these cores exchange 1.45 to 1.8 GB/s each way, against a goal of 3.

## Profiles of each stretch

`perf record -k CLOCK_REALTIME` can be cut at the engine's marks. Figures are from three alternating rounds with both options, on a host that took our cores away in some.

| Change | Lost before | After |
| --- | --- | --- |
| **A wave's runs are freed with pauses.** The second stage ran on two threads for its first 100 ms. We believe that the thread which unmaps kept taking the lock that a new thread needs. | Its planning 20 to 40, its call 290, 311 and 452 | Under 15, and 194, 242 and 424 |
| **A writer that is not behind syncs at once,** and there were up to 128. With 1,000 small patients: | The first save 71 to 82 | 37 to 51. The second save gained nothing, and the exit lost 20, so there are 32 again |
| **A node with many files fills eight folders,** which are emptied in turns. | The seal 112 to 125 | 101 to 132. It is meant for file servers, where a folder's lock is held for a round trip |

Together that is about 1% of a job, and the whole could not be told from noise.

**The map's tail** is 250 ms. Helpers share a task's aligning, but one thread at a time parses, routes and sorts. Smaller last slices would mend it, but tasks' borders are part of the answer.

**The shuffle** between two hosts of four cores took 2.9 ns of a host's CPU a byte, or 1.4 GB/s. Copies in the program were 27% of the samples, the cipher 13%, waking threads 11%, the kernel's copies 10%,
checksums 8% and the benchmark's comparison 5%. The benchmark also sends as much to its own node, which jobs do not, and that is not counted. 3 GB/s would leave 1.3 ns, of which the cipher and the kernel take about one.
Reading a link's whole window at once, so that fewer frames are torn and copied, changed nothing. A job merges under 0.5 GB/s a core, so we stopped there.

## What is left

One patient still loses 13% by default and 12% with both options, against a goal of 5%. The loss has fallen from 2.6 and 3.0 s to 1.5 and 1.7, but the job has shrunk as much.

| | |
| --- | --- |
| The map: its start, its tail, and tasks that wait for cursors | 550 to 750 |
| The second stage, which is one call a sample | 190 to 250 |
| Planning and loading, which could run side by side | 210 |
| Assembling and publishing | 100 to 200 |
| Waves' planning, commits, the last calls of each stage, and the exit | 260 |

Idle time is not always lost time. Where a task that waits for its cursor did not tally its text meanwhile, 15.4% of the cores idled instead of 12.9%. But the job took 11.2 to 11.7 s instead of 11.3 to 11.6, in four alternating rounds.
