# One pool of memory, and saves only when they pay

Code: `protocol/src/budget.rs`, `pacing.rs` and `wave.rs` in `protocol/src/coordinator`, and `pair_memory.rs`, `outbox.rs`, `subranges.rs` and `fragments/heads.rs` in `node/src`.

Figures are single runs on eight cores of a crowded machine, so bytes can be trusted and times only roughly. *The genome* is 100 Mb at 30x: 1.46 GB of gzip, and with `--cram` 1.0 GB of pairs.
The changes were built together, and **their times were not measured one by one.** The bytes can be told apart, by the report's timeline.

## The problem

With `--cram --gvcf`, 14 GB were written for an output of 3.3. `--memory` was cut into fixed shares, and a wave got 17.5%. A patient that did not fit in that was cut into
several waves, which needs all its pairs saved and its CRAM joined from sections. And one that did fit was saved anyway, if it took over a minute.

| The genome, `--cram --gvcf`, one node of 4 GiB | Before | Now |
| --- | --- | --- |
| Saved pairs, MB | 1,016 | 0 |
| Sections of the CRAM, written and read again | 254 | 0 |
| The artefact, and its copy for the joint stage | 62 | 62 |
| The output | 329 | 329 |
| All written | 1,665 | 395 |
| The node's peak | 2,477 | 1,490 |
| Shuffling, s | 1.7 | 0.0 |

Reads and writes are now 2.21 GB without the index, against a goal of 2.19 (1.05 times the input, and twice the output). The copy for the joint stage is what is left to remove.
It would need a ledger that knows of a stage whose pairs are only in memory.

## Memory

| Option | What came of it |
| --- | --- |
| One pool, first come first served | Not built. Map output would fill it, and the wave that frees it would have no room. |
| **One pool, in which map output leaves a quarter of the memory free, and each node tells the survey how much it can take** | Kept. Among many nodes a wave is about 35% of their memory. A lone node keeps only a sixteenth free. |
| **A node's own range is read in place** | Kept. It spares a merge, a copy and the copy's page faults. Large spills are read in place too. |
| Free runs as they are sent | Not built. It would double a large cluster's waves. But any failure in a wave would then cost all nodes' tasks, and a host that is told to leave could not save its own. |

The default for `call` is now nine tenths of the free memory, or 52 GB on a 64 GiB host with the index. A lone node of 32 threads keeps about 40 GB of map output in that.
A 30x genome has 310 million pairs. **We have run an eighth of it,** with `--cram --gvcf`, at f13c9fb9 and just before:

| Million pairs | Threads | `--memory`, GB | Shuffled, GB | The node's peak, GB | Spilled |
| --- | --- | --- | --- | --- | --- |
| 2.0 | 4 | 7.0 | 0.22 | 0.54 | 0 |
| 10.2 | 4 | 7.0 | 1.11 | 1.41 | 0 |
| 40.3 | 8 | 6.9, about in proportion | 4.40 | 5.13 | 0 |
| 10.2 | 4 | 1.8, in proportion | 1.12 | 1.25 | 0.97 GB |
| 10.2 | 4 | 2.0 | 1.11 | 1.37 | 0 |

The peak grows by 106 to 124 bytes a pair, which makes 33 to 39 GB. On a reference of 3.1 Gb more keys are written, and a pair took 115 bytes, which makes 36 GB.
So there is room for about 130 bytes a pair. These reads have 5 unusual qualities each, and every further one adds 2 to 3 bytes a pair: with more than about 11, the genome would spill.
In small nodes the working buffers weigh more. The genome spilled in 1.5 GiB, and did not in three nodes of 1 GiB.

Two things had been safe only because so much memory went unused:

- One pair may be a quarter of the memory. So the pool shrinks to nine sixteenths once a job has a large one.
- glibc keeps what small runs have freed, while large ones are mapped anew. So it is trimmed whenever a sixteenth of the pool has been handed out.

Each reducer of a CRAM holds about 6 MiB, however small its scratch space. With eight threads in 64 MiB, a node reached 151 MiB before these changes and 129 after, where 112 are promised.
A node now runs one such reducer, and another for each 32 MiB. That gave 92 MiB, and 58 in 32 MiB with four threads, and 266 in 256 MiB with 32.

## `--save-every auto`

Saving a CRAM's pairs costs about as much as making them again, so it pays only if their host is likely to be lost first. They are saved after the least of 30 minutes, half a host's mean life, and two gaps
between losses (but a minute at least). The last rule is for groups that losses will cut into waves, which must be saved anyway. A save leaves out the tasks of the wave under way.

A launch that crashes writes no record, so the log cannot tell how long it lived. After one, pairs are saved after a minute, and later after half the time that the new launch has lasted.

| `--cram`, storage at 6.5 MB/s | Before | Now | Over the calm time | Goal |
| --- | --- | --- | --- | --- |
| 64 patients on 32 hosts, calm | 146 s | 145 s | | |
| A kill every 10 s | 160 s | 166 s | 1.14x | 1.25x |
| A pause every 10 s | 165 s | 165 s | 1.14x | 1.25x |
| One patient on 16 hosts, calm | 298 s | 175 s | | |
| A kill every 20 s | 517 s | 444 s | **2.5x** | 1.5x |
| The same, without the rule of two gaps | | unfinished at 450 s | | |

**One patient is quicker, and further from its goal,** since only the calm job was spared the save. With kills it wrote 897 MB and read 1,292 besides its lanes, against 178 and 244.
Its reduce outlasts the gap, so it is cut, and pays for the save, for reading the lost hosts' pairs again, and for the join. By our estimate, 1.5x needs both of these:

- Parts of a group that are committed though its tasks are not saved. A task that runs again must then give the same pairs, and its receipts would have to prove that.
- Later waves that go on in the same file. But a host that wakes from an old epoch could then write into a published output.

Either risks a wrong answer, so neither is built. [Two other wastes](streams-of-failures.md#one-large-patient) have been mended since.

## Packs

Each wave left a pack on every host. One pack a host for many waves was the first idea, but one damaged file would then cost every sample.
Instead the leader times each wave, and gives the next to as few neighbouring nodes as will end it in half the time between waves. The others map on. So packs grow with the work.
The calm job above used 32, 17, 12, 9, 7, 5, 10 and 32 hosts for its eight waves, in the same time. All hosts still share a wave while losses are frequent, or if its fixed costs fill that half.

A reducing node's tasks are slower than the others', so the judge does not get their times.

## Idle cores

- Each thread had one range of keys. Now it has about nineteen, of which the last are the smallest.
- Files were written after the reduce. The node on which a file starts now writes meanwhile.
- The event loop freed a wave's runs, at about 70 ms a gigabyte. Another thread does.
- One thread read a CRAM back. Idle ones now help.
- The job ended only once the kernel had freed the mappers' buffers. Trimming after a large wave cut that from 0.5 s to 0.25, with 32 threads.

After the first two, this share of eight threads had nothing to run, the start and the exit included: 2% for the genome with `--cram --gvcf` and 6% without, and 4% to 6% and 11% for 1,000 patients of 200 kb.
The lower figures are from a crowded machine, which flatters them. What is left is the save and the commit between two stages, and half a second at both ends.

## A pair's cost

`cargo run --release --example runs` times sorting and merging alone. In nanoseconds a record:

| Runs, bytes a value | Sort | Merge before | Merge now |
| --- | --- | --- | --- |
| 170, 10 | 63 to 69 | 48 | 52 |
| 1,700, 10 | 60 to 71 | 70 to 120 | 64 to 76 |
| 5,000, 100 | 195 to 250 | 340 to 470 | 260 |

The tournament now holds indexes, and prefetches the likely winners. Testing for a tie by the unit first was a wrong guess: with small runs that branch is a coin toss, and merging took a quarter longer in the profile of `stream` in 32 MiB.
Half of the last row's sort is the kernel providing pages, which is slow on this virtual machine.

By the genome's profile, the engine takes about 0.4 µs a pair of reads, and 0.75 with `--cram`. Our share of `memcpy` and page faults in those is an estimate.

| Allocator, the genome without `--cram` | User s | System s | Peak MB |
| --- | --- | --- | --- |
| glibc | 55.1 | 6.8 | 711 |
| glibc with huge pages (`glibc.malloc.hugetlb=1`) | 53.9 | 4.6 | 726 |
| mimalloc 2.0.9, preloaded | 58.5 | 5.8 | 824 |

Those differences are within the noise, so glibc stays. A large node now lets it keep freed buffers of up to 32 MiB.

## Rails

One task served all of a node's sockets and ciphers. A large shuffle now runs on up to eight whole meshes, each on its own thread (`net::mesh::rails`). That leaves the router as it was.
Rails share the router's memory, so nodes with many peers and little memory get fewer.

| Two hosts, GB/s each way, encrypted | Three exchanges |
| --- | --- |
| Before: one node on four cores | 0.78 to 0.93 |
| Before: four nodes on four cores | 2.13 to 2.37 |
| One node on one core | 0.83 to 0.95 |
| on two | 0.96 to 1.17 |
| on four | 1.94 to 2.07 |

The goal of 3 is not shown. On quiet cores four nodes had reached 2.7 to 3.0. With more crowding, four cores gave as little as 1.0.
