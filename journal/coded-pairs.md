# Pairs coded against their neighbours

**The problem.** On a whole genome the pairs were 0.54 of the gzipped input, and half of each was key and framing. That
decides how many patients fit in memory, and what a spill or a save costs. A node also shuffled and spilled on one thread:
32 of the 101 seconds of [a whole genome](whole-genome.md) on 32 cores.

## In the engine, for every job (ee52ef5)

Pairs are always sorted when they are kept, sent or stored. So each record of a block is coded against the one before
(`store::run::block`): a key only where it changes, and then without the bytes that it shares; the order and the task as
differences; the value's length in the tag. The sequence number only breaks ties, so the sorter now gives the numbers that the
coder expects, and they usually take no room. Runs in memory, the shuffle and files all use this one format.

A general compressor was the other option. Deflating columns had promised 11.8 bytes a read, without the tie-breakers. We did not build
it: a merge would have to inflate a block of each of its runs before it could compare two records, and hold them all.
[LZ4](read-format.md) had saved under 4 bytes a value.

## In the campaign (4231ca9)

A usual read's envelope and head take six bytes, as bit fields with positions relative to the pair's order. A matching base
of poor quality takes one byte, and its quality is given only where it changes. Nothing more is lost than before.

| All pairs of both stages | 40ce9da | Now |
| --- | --- | --- |
| The whole genome at 10x: bytes a read | 38.5 | 17.9 |
| over the input | 0.539 | 0.2499 |
| `bench/gzip-cohort`, 24 patients: over the input | 0.558 | 0.198 |

The goal was a quarter, so there is nothing to spare on that genome. About a gigabyte of its 3.7 is evidence for the second
stage, which grows more slowly than the depth. Reads with unbinned qualities make both the input and the pairs larger, and were not measured again.

## All of a node's threads

`store::run::Slices` cuts a merge into ranges of keys of equal weight, by the runs' sketches. Each thread sends or writes one range.
A file's blocks then lie in any order, and its index puts them right. The whole genome's shuffles took 1.4 to 2.2 s instead of 32.

A spill starts on a thread of its own when the map's memory is 80% full (a59c53e), so mappers stop only if they fill the rest before
it ends. It is skipped if a wave is about to free the memory. We have no measurement of that change alone.

## Memory and other jobs

One patient of 395 MB, once each. The first figure is the fullest node's peak in MiB, which may be `--memory` plus 48. The
second is the MiB spilled.

| Nodes x threads, `--memory` | 40ce9da | Now |
| --- | --- | --- |
| 4 x 1, 32 MiB | 26, 150 | 28, 33 |
| 1 x 8, 32 MiB | 42, 359 | 41, 63 |
| 1 x 8, 200 MiB | 102, 153 | 110, 47 |
| 1 x 32, 800 MiB | 441, 0 | 354, 0 |

Against 40ce9da, [grouping](grouping.md#against-40ce9da) takes 1.01 times as long, [the shuffle](shuffle.md#against-40ce9da) 0.97 to 1.06, and
[the skewed jobs](skew.md#against-40ce9da) 0.85 to 0.95.
