# One container for a region

Code: `crates/jobs/cram/src/encoder`, and `crates/jobs/genomics/src/cram/appender.rs`. This follows [cram-lanes.md](cram-lanes.md).

**The problem.** Our CRAM 3.0 was 5% larger than samtools' of the same reads and tags. A count by column put most of that in the tables, heads and parted mates of small containers.
A region was cut into four, so that their sixteen states of rANS filled two vectors.

| Option | What came of it |
| --- | --- |
| One container a region, encoded alone | Not built. Its qualities would take over twice as long, by the earlier figures |
| Four slices in a container | Not built. Each block still has its own tables |
| Four regions at a time, with shared tables | Not built. The bytes would depend on where reducers' ranges are cut |
| **Each block has its own table, and takes the lanes that are free** | Chosen |

A block's bytes no longer depend on its neighbours. So the encoder may hold up to five unfinished containers, or none on a small node, and the file is the same.
A region's summary for the index is that of whatever was appended meanwhile. A container has up to 16,000 reads, so a reader decodes about four times as many to find one.

## What each change gains

Bytes a read, for the real trio at 30x. Sizes do not vary between runs.

| | 3.0 | 3.1 |
| --- | --- | --- |
| Before | 20.31 | 17.74 |
| Whole containers, of 8,967 reads for 3,951 (3.0) or 7,521 (3.1) | About 19.70 | 17.66 |
| A name's repeat goes on into the next name's beginning | 19.58 | |
| Two letters of `MC` in a byte | | 17.47 |
| samtools 1.16, with `NM` kept | 19.39 | 17.14 |

The names' 0.12 is from a model of the deflater on one region, and the row above it is the rest. `bench/mix`'s ordinary pairs went from 20.54 to 19.76.
The codecs' time stayed at 0.8 to 0.9 µs a pair, in single profiles on a shared machine. We had expected full lanes to gain more, but the loop seems bound by its instructions.

**The goals were 7% and 9% less, and are missed,** at 3.6% and 1.5%. They were samtools' sizes without `NM`.

## What failed, or was left

- Order 1 over packed qualities made 3.1 larger, by 0.14, even in blocks of over a megabyte.
- Choosing a name's repeat by its cost, and not its length, gained 0.02 in the model. More candidates gained nothing. A name has about 35 random bits, and deflate spends 84 on a pair's two.
- `NM` takes 0.22. htslib can work it out again, but other readers would lose it, so it stays.
- `CF` follows from `BF`, and one block for both should save 0.13. The specification allows that, but we know of no writer that does it today.
- Containers of several regions would help exomes and shallow samples. But a reducer's range may end at any region.
