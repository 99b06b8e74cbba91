# Many cores inflate one gzip file

**The problem.** [Cursors](large-files.md) spread one lane over the cluster, but each task inflated its whole slice
before the next could start. So a lane went as fast as one core inflates, and the scheduler gave it eight threads. A
cluster then had an eighth as many patients open as it had threads, and their aligned reads went to storage and came
back. On one host of 32 cores the same chain left nearly half of the cores idle.

## Smaller slices, and a shorter step

[Our own inflater](inflater.md) has since replaced zlib. A genome's slices have 12 MiB, not 64, so that their text fits in 1.4 GiB a thread and none is inflated twice.
An item of a listing keeps the number of tasks with which work was saved, and the slices follow from that number.

We then timed the step that later tasks wait for, on 32 quiet cores of Zen 3, with slices of 12 MiB. Each publication was held back by 10 ms, so that every task had finished its tally.
These are medians in ms, of one run each.

| | First file's walk | Second file's walk | Handover |
| --- | --- | --- | --- |
| 091957ff | 2.0 | 5.0 | 0.7 |
| 44150549 | 1.0 | 2.4 | 0.7 |

**So one genome's pair keeps about 200 threads busy, and the goal of 1,024 is missed:** a slice takes about 0.6 s, and its step 3.1 ms. Slices of 64 MiB, which files of over 270 GB have, would just reach it.
But with 1,024 threads in one node, on slices of 768 KiB that slept for 3 s, only 116 to 578 were asleep at a time once it had got going, where 091957ff stayed at its limit of 256. A tenth of the handovers then took over 16 ms.
We suspect the node's one event loop, which had 2,048 links, but have not shown it. A lane now gets a thread for every eight of its slices, from 128 to 1,024, and more only if they would be idle.

- **The walk made up to five requests to storage,** for the last block and the second file's margins. On a saturated MooseFS each took 30 ms. They are now fetched with the slice.
- **The guess at the second file took the unevenness of blocks for a drift,** and so widened its stretch five times. Each time starts blind anew, and leaves the walk 350 KB to spell. Real files drift, so theirs will stay slower.
- **On 32 threads the tally is 0.19 µs a pair.** We tried making it only behind a queue of over a quarter of the node's threads (77a15323), so that other tasks could borrow the cores.
  In four alternating rounds that saved 2% of the CPU time, but idle cores rose from 12.9% to 15.4%, and the job took 11.51 s for 11.43. So it was undone.
- One weight for each 16 places made the tally a sixth quicker, but only once its rows were padded. Without that it was a sixth slower.
- Writing the text round the caches gained nothing on Zen 5, and was not kept.

## With zlib, and a byte for each symbol

[The first design](#the-first-design-b9b2884) had an inflater of our own, and was 2.3 times the work of inflating in order. But the unknown bytes soon descend from very few.
These are the distinct ones in the window, and the share of the window that they fill:

| After so much text | 256 KiB | 1 MiB | 4 MiB | 16 MiB |
| --- | --- | --- | --- | --- |
| Binned qualities, `gzip -1` | 66, 85% | 40, 83% | 40, 83% | 34, 58% |
| Binned qualities, `gzip -6` | 244, 61% | 67, 50% | 56, 54% | 49, 54% |
| Real HiSeq reads, `gzip -1` | 82, 53% | 16, 16% | 1, 0% | 0 |
| Real HiSeq reads, `gzip -6` | 409, 48% | 74, 27% | 49, 17% | 14, 6% |

So two streams of zlib-rs spell each unknown byte's index until at most 128 are left. Those become the bytes over 127, and one stream goes on at its usual speed.
The symbols are kept, and a table in vector registers turns them into text as they are read. A block's header shows whether it can hold a true byte over 127.

- **We guessed that placeholders would grow rare,** and meant to tally only those. The table shows that half the text can stay unknown for good.
- **So the tally is made only while a task waits,** or has no room for its text. Otherwise the walk translates the symbols, and counts and sums them as any text.
  A few threads never need the tally, and many have the time for it.
- **Checksums were not moved out of the chain.** Only a sample's reducer could then find damage, long after the task that must answer for it.
- **Leaving the first megabyte to the walk** was simpler, and we built that first. But small slices then had hardly anything inflated side by side, and nor would reads that repeat.
- **Smaller slices** would let the text of a genome's fit in 2 GiB a thread. They were left alone, since a listing's digest holds the number of tasks, and saved work would be lost.

`cargo run --release --example inflate FILE` times each step alone. These are nanoseconds a pair, the better of two runs on a crowded machine. The limit is libdeflate's 515 to 590 for the first file.

| | In order | Blind | Walk | Translating | Tally, if needed | A tallied slice's walk |
| --- | --- | --- | --- | --- | --- | --- |
| Binned qualities, slices of 28 MiB | 762, once | 564 | 65 | 24 | 417 | 0.65 ms |
| The same with `gzip -6`, 4 MiB | 607 | 657 | 77 | 23 | 406 | 1.0 ms |
| Real HiSeq reads, `pigz -6`, 4 MiB | 996 | 1,090 | 125 | 18 | 232 | 1.7 ms |
| BGZF, 4 MiB | 536 | 559 | 31 | 24 | | 0.9 ms |

Sixteen sums for each symbol instead of eight then took the tally from 421 to 312, at best of three, and 32 gained no more.

One lane then got 128 threads, and 256 at most.

## The first design (b9b2884)

A task inflates its slice *blind*, before its cursor comes, as pugz and rapidgzip do. It guesses where a deflate block
starts, and gives each byte of the unknown window a placeholder. Three things are our own.

- **A cursor needs more than the window.** It also has the number of records, by which the second file is cut, and
  gzip's running checksum. Both depend on what the placeholders stand for. But CRC-32 is linear, so the task adds up,
  for each symbol, how often it occurs and the weights of its places (`blind::tally`). Given the window, those sums yield the
  lines and the checksum without the text. The step for which later tasks wait took 0.7 to 1.5 ms for a slice of 28 MiB,
  which zlib-rs inflates in 104 to 113 ms.
- **A guess cannot change an answer.** Once the cursor comes, the task *walks* its slice with zlib, and leaps over a
  stretch only if it arrives at the very bit at which that starts. All errors come from the walk.
- **It keeps tokens, not text.** They take about half the room, and give the text again without Huffman decoding.

The second file's slice can only be guessed from an earlier cursor, so a task starts in the middle and works outwards as
nearer cursors make it surer (`fastq::pace`). BGZF and plain files have no window. Their text is known at once, and only
the count of records passes down the chain.

Such a sequence is *wide*: it gets 128 threads before the next gets any (55164ee). That number, and the 16 slices of a file
that may be read at once, are estimates from the shares of a task's time. We have not run one lane on more than 32 cores.

## The rival

The simpler design changes only the scheduler: finish open lanes first, and let one core at a time inflate each file.
It is e33081b, which 5794aff undoes.

We compared them with `bench/gzip-cohort`, which is [described below](#measured). All four jobs ran at once on eight cores of a crowded
machine, three times ([raw results](../bench/results/gzip-cohort-rival.json)). So the times say little, except that the cores were
often the limit. Every VCF equalled its program's serial run's.

| | Traffic over input + output (goal: 1.1) | GB written | Seconds |
| --- | --- | --- | --- |
| 40ce9da | 2.523, 2.524, 2.249 | 7.33, 7.47, 6.29 | 609, 609, 771 |
| The rival | 1.277, 1.082, 1.173 | 1.03, 0.33, 1.18 | 522, 381, 859 |
| **Side by side** | 1.091, 1.080, 1.130 | 0.33, 0.33, 0.80 | 430, 377, 688 |
| with the leader's host killed half-way | 1.130, 1.091, 1.147 | 0.50, 0.33, 0.79 | 447, 378, 728 |

With no map output saved, 0.33 GB is written. The
evidence and the output's last check cost about 0.06, so little is to spare. More is written in the slow rounds, probably because
reads then waited longer than `--save-every`.

In the quickest round the rival is as good, since one core can inflate all that this server sends. So it is the scheduler that
saves the traffic. We kept blind inflating for faster storage: with one inflater for each file, the whole genome's map took 54 s
at 40ce9da, and it takes about 34 s with many.

## Measured

`bench/gzip-cohort` has 24 patients in 9.5 GB, eight hosts of 8 threads and 256 MiB, and a server that takes 300 s to send the input.
This is `--baseline OLD --at-once --seed 588521` at 1bfb2d8 ([raw results](../bench/results/gzip-cohort.json)). The seven jobs did not take turns: they
ran side by side, each on a rig of its own, and shared a 32-core machine that ran nothing else. Every VCF equalled its program's serial run's.

| | Traffic over input + output (goal: 1.1) | GB written | Seconds |
| --- | --- | --- | --- |
| 40ce9da | 2.46, 2.59, 2.37 | 7.05, 7.73, 6.71 | 579, 639, 568 |
| **Now** | **1.081, 1.081, 1.080** | 0.33, 0.33, 0.33 | 346, 344, 345 |
| with the leader's host killed half-way, once | 1.094 | 0.34 | 347 |

The goal is met when storage is the limit. When the cores are, it can be missed, as the table before shows.

With fast storage, one pair takes [1.30x to 1.49x the time of task-sized files](large-files.md#measured), and **the goal of 1.25x is missed.**
40ce9da takes 2.07x to 2.68x.

## What the first design cost

Blind inflating is 2.3 times the work. For one slice of 147 MB of text, the least of twelve on a busy machine:

| | ms |
| --- | --- |
| zlib-rs | 104 to 113 |
| Blind, with the tally | 210 to 225 |
| The text from its tokens | 41 to 46 |

On [the whole genome](whole-genome.md) it is 18% of all CPU time, where inflating once in order would be about 7%.

- Compiling the two loops for AVX2 and BMI2 gained nothing (210 and 213 ms), and was not kept.
- Eight sums for each symbol instead of four took the tally from 29% of that test to 24%. Runs of one quality had made
  each addition wait for an earlier one.
- **That change cost 4% of a whole job,** in the kernel. The larger table was mapped afresh for each stretch, and read before
  it was written. So each page was first the zero page, and replacing that interrupted all 32 threads. A thread now keeps its
  table (e5e0fc4), and its memory for tokens too, whose clearing had been 2.8% (d0ad66c).

## The kernel read what we did not ask for

The first run of `bench/gzip-cohort` spilled nothing and still gave 1.14x. The server had sent 762 MB more than the nodes
had read. We blamed TCP's headers, but a plain `cat` showed 0.15% of overhead. It was the kernel's read-ahead, which ran on into the
next host's slice. A task now turns that off and asks for its own bytes (56ba239), which left 258 MB.

## Damage

- `FUZZ_SEEDS=2000 cargo test -p logstep-compressed whatever_is_scouted` holds random files, guesses and damage against zlib:
  stored, fixed and empty blocks, many members, and gzip files inside stored blocks, which are false starts that decode well.
- Once, we damaged one file of a pair 210 times and ran whole jobs on 12 threads. The files were of seven kinds: zlib's levels
  1 and 4, stored blocks, fixed codes, 13 members, pigz and BGZF. The damage was a flipped bit, a cut, a wrong checksum or length in any
  member, bytes zeroed, dropped or repeated, and bytes after the end. Every job named the file and left no output.
- The `large_files` tests keep a few such cases, and kill hosts in the middle of a file.

## Left undone

A file of only stored or fixed-code blocks is inflated by one core at a time, since those have too short a header to be found.
So is a member whose text is not ASCII, and any file on a node with under 24 MiB for each thread. The scheduler knows of neither, and its threads then wait.
