# How a read crosses the first shuffle

*Pairs have since been [halved](coded-pairs.md). The sizes here are from before.*

## The problem
Every read is a pair in memory until its patient is done, and goes to storage if it does not fit. Its
size decides how large a patient a cluster holds. Packing it is also work on every base, and aligning
now takes only a few nanoseconds a base.

## The options
Both formats are in the tree, since bcftools needs every base. These are bytes of value for each pair,
and the time that LZ4 took for each, in blocks of 64 KiB sorted by position. They were measured on a
busy machine at 1202b75, whose example `shuffle_bytes` prints them.

| Format | ours, 6x | ours, 30x | dwgsim, 30x | NA12878 |
| --- | --- | --- | --- | --- |
| The FASTQ.gz itself, for each packed pair | 76 | 76 | 138 | 105 |
| Plain: SAM's fields | 329 | 329 | 329 | 331 |
| Plain, then LZ4 | 90, 0.7 µs | 79, 0.4 µs | 180, 0.9 µs | 130, 0.7 µs |
| **Packed: differences from the reference** | **20** | **20** | **14** | **17** |
| Packed, then LZ4 | 16, 0.05 µs | 16, 0.05 µs | 11, 0.03 µs | 13, 0.07 µs |

Packing is 4 to 13 times smaller than LZ4, and LZ4 on top saves under 4 bytes, so we do not use it.

## What the haplotype caller added
The first format dropped soft clips, and the part of a read that its mate had covered. The caller now
aligns reads anew, so a packed read keeps its clips and inserted bases, at a byte each. Overlapping
mates are merged instead of cut. Bytes in the shuffle for each read, with keys, orders and framing:

| ART, 350-base inserts | ART, 150-base inserts | HG002 | NA12878 |
| --- | --- | --- | --- |
| 28 | 16 | 35 | 32 |

Mates are merged at the shift that their alignments suggest, if their bases then agree. Inside a tandem
repeat they agree at several shifts, and the aligner's is always the reference's. Merging there would
forge a read that crosses the repeat, so such mates stay apart.

A matching base keeps its own quality only if that is under 15. But learning how often each quality
errs needs the number of bases that have it. So each read carries the quality of one base drawn at
random. That costs one byte, and a region's 10,000 reads give the histogram to a few percent.

## Time
The first packer looked at eight bases at a time. With the fast aligner it took 2.9 ns a base, against
7 for aligning. Comparing 64 at once, compiled for the processor at hand, and prefetching the reference
brought that to 1.3 (`perf`, on a busy machine).

## Thinning a deep pile
The first sieve was a token bucket, which let through the first reads to arrive. That is fair when reads
start everywhere. An amplicon's reads all start together, except that reverse reads with a deletion
start a few bases sooner, and would take every token. So a read now waits until the depth along it is
known, and stays with a chance of 250 over that depth.

## The aligner's own memory
minibwa's loader maps the index, then builds a private table of 10-mers: 32 MiB of the 48 that a node
has beyond its budget, in every process. `logstep index` writes that table as a third file, which the
host shares like the other two. The price is a copy of two private structs, checked at run time
against a pinned version. In a campaign on 64 nodes, the largest reported a peak of 14 MB.
