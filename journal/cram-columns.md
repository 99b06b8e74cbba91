# One form of a read, from the aligner to the CRAM's columns

Code: `crates/jobs/genomics/src/cram` and `crates/jobs/cram/src/encoder`. [cram.md](cram.md) says how many reducers write one file,
and [cram-lanes.md](cram-lanes.md) what has replaced the codecs of 3.0 below.

## The problem
In 0.1.0, `--cram` added 13.5 µs a pair to a job of 7.5, and by a profile the codecs were a fifth of that. A read was coded bit by bit, decoded to letters,
packed again for the caller, made an htslib record, and compared with the reference a third time.

## What crosses the shuffle
| Option | Outcome |
| --- | --- |
| A value of whole bytes for each read, from which the caller's is made | Not built. Each has the name and the mate's place again: about 155 bytes a pair, by adding up the fields. The reducer must find mates by name |
| Share the mismatches with the caller's value | Not built. They are 3 bytes a pair, and the two formats would have to change together |
| Send the start of the names once for each task and region | Not built. A task has 1 to 20 pairs in a region of a human genome, and the engine's cost is by the value |
| **The whole pair rides on its first value for the caller** | 111 bytes a pair, where 0.1.0 had 104, and hardly more values than without `--cram`. The caller's bytes pass through unread |

The reducer then has to hold a second mate until its place comes. At an amplicon that would be every pair, so a task sends only 64 pairs whole for
each 128 positions. Others travel apart, as do split reads, and mates that lie far apart or in two regions.

Qualities have two codes, chosen for each batch from a few of its reads. Binned ones list their exceptions, a byte each. Forty values take a bit a base for
whether they change, and half a byte a change. Those pairs are 10% and 13% larger than 0.1.0's on two real samples, and 34% with ART's qualities.

Duplicates are still found twice. The caller keeps the first read of a molecule, and the file must flag both mates alike even in two regions, so one
rule would change calls or flags. But the file's search is now once a pair, in a small hash table.

## The codecs
Times are nanoseconds a pair, on a busy machine, with each codec alone and the best of 40 rounds, or for deflate the mean of 30.

After the change above, htscodecs' rANS for the qualities was about half of what `--cram` cost. So 3.0 has its own for that one column.

| rANS 4x8, order 1 | Binned | ART's | HG002's |
| --- | --- | --- | --- |
| htscodecs | 870 to 970 | 740 to 810 | 770 to 830 |
| Frequencies from an eighth of the scores, and a branch for the bytes of binned ones | 520 to 540 | 640 to 720 | 650 to 670 |
| And a reciprocal of 43 bits, which needs no wide product | 510 | 620 | 610 |
| **And the tables' indexes worked out by vectors** | 440 | 540 | 560 |

That costs at most 0.4% of the column's size. Our first try looped over the four states, which kept them in memory, and was slower than htscodecs in a whole job.
The format allows only four states, each with about 8 cycles a score, so the limit is some 160 ns.

| Names in libdeflate | Level 1 | **2** | 5, as in 0.1.0 |
| --- | --- | --- | --- |
| Simulated: bytes a read, and time | 4.72, 149 | 4.44, 240 | 4.23, 285 |
| NA12878's | 7.18, 213 | 6.34, 309 | 5.70, 422 |

Level 1 looked enough until we binned NA12878's qualities: its file was then 10.8% larger than 0.1.0's. A deflater that is told where each mate's name lies
should beat all three in both respects, but was not built. 3.1 has our own tokeniser, which is told so, and takes 2.4 and 3.3 bytes a read.

## Readers
samtools gives back every field of `cram_round_trip`'s odd reads from both versions. Picard 2.27, which knows only 3.0, finds no error in them, and gives the same
records but for one thing. If two mates cover the very same positions, it makes the forward one's `TLEN` positive, and htslib the first one's. The specification allows either.

We first left out every empty column. An independent trial found that htslib then refuses a container whose reads all have no bases, since it asks for their qualities.

## Whole jobs
CPU seconds with `--gvcf`, on four cores of a busy machine, in three alternating runs, at 34e33088 without link-time optimisation. The gain over 0.1.0 includes that of the other stages.

| Input | Pairs | 0.1.0, `--cram` | No CRAM | 3.0 | 3.1 | Size of 3.0 and 3.1, beside 0.1.0's |
| --- | --- | --- | --- | --- | --- | --- |
| 20 Mb at 30x, binned | 2 million | 35.3 to 37.1 | 7.9 to 9.8 | 12.6 to 15.4 | 12.0 to 14.1 | +1.3%, -16% |
| 1 Mb at 300x, ART's qualities | 1 million | 19.1 to 21.2 | 4.4 to 4.6 | 7.8 to 8.7 | 7.5 to 8.1 | +0.1%, -8% |
| 1,000 patients of 20 kb | 2 million | 32.3 to 34.9 | 10.0 to 10.7 | 13.8 to 15.0 | 14.1 to 15.9 | +0.3%, -3.5% |
| HG002 | | | | | | +2.2%, -3.7% |
| NA12878, binned | | | | | | +4.1%, -19% |

So `--cram` adds about 2 to 3 µs a pair with binned qualities, and 3.2 to 4.2 with ART's, where the aim was 2. The 1,000 patients' files were at first larger in 3.1
than in 3.0, for the tables of order 1 over packed qualities. The sizes above are with order 0 there, and the times are from before that.
