# Parsing, packing and BAM input

**The problem.** A profile gave parsing 0.32 µs a pair and packing 0.47, where a prototype in C with no checks took 0.03 for each. A read was copied into a buffer, into its batch,
and into a segment, and then compared with the reference a second time.

All figures are nanoseconds a pair, from single profiles of 4 million pairs on a crowded machine, where the same code varied by a third. They show where the time is, and little more.

## FASTQ

- **Parsing in place.** Text goes straight into the batch, 8 KiB at a time, and a read is three ranges of it. Every check is one search for the first byte that fails a test.
- **Plain pairs** have no gaps, clips or overlap. They are packed from the aligner's mismatch bits, and never turned round. A build with assertions packs each the long way too, and compares.

| | Parsing | Routing and packing |
| --- | --- | --- |
| With those two | 268 | 518 |
| and the two below | 145 | 397 |

So the redesign alone gained little. The time was in two places that we had not suspected.

- **`lanes::mask` was not one comparison.** The compiler widened each lane to 64 bits and shifted it. Making bytes first, and gathering their top bits, takes 1.7 ns for 6.0 with AVX-512,
  2.2 for 5.3 with AVX2, and 3.5 for 37 in the portable code. A read's sum of qualities fell from 21 ns to 5 with four sums in a word. Sums in 64 lanes took 94 with AVX2.
- **Prefetching the reference took 145,** probably in walks of the page table. Plain pairs do not need it, which leaves 31.

Packing is still far from the prototype's, which has no envelope and emits nothing. No line of it now stands out. Mates that overlap still go through segments.

## BAM

For 2 million unaligned pairs:

- **A slice was inflated twice,** the first time only to find its end, while later tasks waited. A task now guesses its first record and reads from there.
  The cursor then proves the guess, or else the task does as before.
- **Each record made an error** at the end of its tags. With `RUST_BACKTRACE=1` that took the job from 16 CPU s to 38.
- **Sorted reads lie anywhere in memory.** Prefetching them took copying and comparing from 1,980 to 1,120.

## A second pass over FASTQ

From one profile each of 40 million pairs, on 32 quiet cores with AVX2:

| | 091957ff | 44150549 | What changed |
| --- | --- | --- | --- |
| Parsing | 196 | 157 | A line's first wrong letter must be its end, so one search does for two. |
| Routing and packing | 504 | 398 | Lists are written straight after the head, each in one loop over all its bits. |

The symbols of these loops have no names of their own, so we matched them by their sizes in a profile with line numbers.
We blamed cache misses for the hash of the bases, but it cost nearly the same straight after parsing. It now adds up vectors first.
Of the packing, a third is for the few pairs whose mates overlap, or have gaps.
