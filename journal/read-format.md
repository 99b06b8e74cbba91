# How a read crosses the first shuffle

## The problem
Every read is a pair in memory until its patient is done, and goes to storage if it does not fit. Its
size decides how large a patient a cluster holds. Its cost in time comes on top of the aligner's 14
to 20 µs, of which everything else together should take well under 15%.

## The options
Both formats are in the tree, since bcftools needs every base. Bytes of value for each pair, and the
time that LZ4 took for each, in blocks of 64 KiB sorted by position, on a busy machine. From
`cargo run --release --example shuffle_bytes -- REF.fa SHEET.csv [bcftools]`.

| Format | ours, 6x | ours, 30x | dwgsim, 30x | NA12878 |
| --- | --- | --- | --- | --- |
| The FASTQ.gz itself, for each packed pair | 76 | 76 | 138 | 105 |
| Plain: SAM's fields | 329 | 329 | 329 | 331 |
| Plain, then LZ4 | 90, 0.7 µs | 79, 0.4 µs | 180, 0.9 µs | 130, 0.7 µs |
| **Packed: differences from the reference** | **20** | **20** | **14** | **17** |
| Packed, then LZ4 | 16, 0.05 µs | 16, 0.05 µs | 11, 0.03 µs | 13, 0.07 µs |

Packing is 4 to 13 times smaller than LZ4. LZ4 on top saves under 4 bytes, of the 42 that a pair
takes in the shuffle with its key, order and framing. We do not use it. For `--caller bcftools` it
would save 45 to 75%, and that is left undone.

## What packing loses
A matching base keeps its own quality only if that is under 15 and well under its read's mean. The
rest get the mean. A good read tells a heterozygote from the reference by 3 dB whatever its quality,
so that costs nothing. The poor ones have to be kept, because one that errs towards the reference
would turn a `1/1` into a `0/1`. Clipped bases and names are dropped, and mates that overlap are cut
so that a molecule counts once. [caller.md](caller.md) has the accuracy that results.

## Time
Shares of a serial campaign, by `perf`:

| | 2 patients, 2 Mb, 30x | 1,000 patients, targets in 60 Mb |
| --- | --- | --- |
| Inflating, with its CRC | 3.0% | 2.0% |
| Parsing | 0.7% | 0.6% |
| Orienting, fetching the reference, packing, routing | 2.2% | 1.4% |

The first reducer, timed alone on a simulated sample, took 0.24 to 0.44 µs a read.
Plain gzip goes through zlib-rs, which streams, and BGZF through libdeflate.

## The aligner's own memory
minibwa's loader maps the index, then builds a private table of 10-mers: 32 MiB of the 48 that a node
has beyond its budget, in every process. `logstep index` writes that table as a third file, which the
host shares like the other two. The price is a copy of two private structs, checked at run time
against a pinned version. In a campaign on 64 nodes, the largest reported a peak of 14 MB.
