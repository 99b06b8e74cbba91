# The fast path, twice as fast

**The problem.** Aligning was 3.9 of the 7.5 µs that a pair cost in a default job. The aim was 1.5, with the same alignments.
**We reached about 1.9,** which is half and not the 38% aimed at. Real reads gain less: HG002's take 70% of their old time.

`crates/jobs/align/examples/aligning_speed.rs` times the stage alone, and prints every hit for `cmp`. The reads are 400,000 pairs of
`bench/patient`, against references of `bench/repeats`, with the seed table in huge pages. The machine was crowded, and one program's time varied by
a third. So all versions were run at once on one core. That makes each slower than in a job, but their ratios repeat to within a tenth.

| µs a pair, after each step | 400 Mb | with AVX2 | 1,000 Mb | with AVX2 |
| --- | --- | --- | --- | --- |
| Before | 4.85 | 4.95 | 4.91 | 5.00 |
| Plain pairs, look-ups by the group, places in columns, a bound on penalties | 2.94 | | 3.40 | |
| Rough lists, an early end for chimeras, no mate settled twice | 2.50 | 3.15 | 2.96 | 3.51 |
| Gaps aligned in bytes | 2.52 | 2.88 | 3.01 | 3.27 |
| A repeat's places sifted by vector | 2.48 | | 2.93 | |
| Prefetches in loops of their own | 2.34 | | 2.63 | |
| No list of a place's mismatches, and an early end for extensions | 2.23 | 2.56 | 2.52 | 2.88 |
| Strands built in place, and one test in the sifting (a later run, scaled to the row above) | 2.22 | 2.35 | 2.55 | 2.69 |

The parts of one row were not timed apart. By the profile of the first, columns and the bound saved 1.6 µs of 6.2, and plain pairs and groups 0.9.
The portable path went from 6.9 to 4.4. Alone on a core, the worst of three runs was 2.2 µs on both references, against 5.1 and 4.2.

## What each step is

- **Plain pairs.** If each mate's unique seeds agree, and outnumber its mismatches by two, no other place can matter. Such a pair needs no
  list of places. Its mismatches go to the packer, which need not read the genome again.
- **Columns.** In a satellite each mate keeps 48 places, and each of 1,000 candidates was compared with all of those structs. Their origins
  and penalties are now arrays too. Seven counts of bits bound a place's penalty, so most candidates are never aligned.
- **Rough lists.** The first round only needs to know that a seed is common, so it bisects no long bucket.
- **Chimeras** were 0.5% of the pairs and a fifth of the places checked, since a pair that is not proper was never final. Now it is, if each
  mate's place is, and no unseen proper pair could come near. This is the one step that alters hits: see below.
- **Bytes.** A cell holds how far it falls short of all matches, less what its whole block has lost. A cell at 255 stays there, so the path can still be traced.
  With AVX-512 it gained nothing: each step waits about 17 cycles for the one before, however many lanes it has.
- **Prefetches.** A random line costs 5 ns with 64 prefetches under way, and 250 alone. Ours cost 30, since a loop of 30 instructions keeps only a few
  under way. That is inferred from timings: the machine has no counters.

## What changed in the hits

Of 1.6 million simulated reads, 8 got another mapping quality. None of the real reads of HG002 and NA12878 changed. Of 0.9 million reads
of nine sets of `bench/accuracy`, 13 got another quality and 2 unsure ones changed. No sure read moved, or became unsure.

200,000 reads of 30 to 257 bases, with gaps of up to 70 and up to 70 errors, got the very same hits. With `N` among the errors, 81 did not: a probe
now reads `N` as `A`, so it matches more often, and mostly a clip became a gap or a mate was found.

## What failed

| Tried | Result |
| --- | --- |
| Ending the search at a tie that no unseen place seems able to break | 28 of 800,000 reads lost their sure place and 8 gained one, for no gain that could be measured |
| Dropping a repeat's places whose middle alone has too many mismatches | No faster, and hits changed |
| Groups of 8 to 256 reads | Within 4% up to 64, and 10% slower at 256 |
| Prefetching into the second-level cache | No faster |
| Sifting by vector | Kept, but we had expected a tenth. The places that survive cost as much as all that do not |

## The floor, and what is left

[A later design](aligner-work.md) replaced the columns, the rough lists and the banded program.
A pair touches about 70 random lines, so memory alone allows 0.35 µs. Now the first look-ups are 22% of the time, checking a repeat's places 22%,
gaps 13%, pairing and settling 14%, seeking mates 5%, and further seeds and guesses 10%. No one step is large any more. The next would be:

- **One cache line a seed,** without a directory. That needs a new index, 1.6 times as large, and might save a tenth.
- **Two extensions at once,** to fill the wait between steps. Real reads would gain most: a quarter of their time is gaps.
- **Less effort in satellites.** Nine in ten of the pairs that fill both lists in the last round end unsure, but we found no early sign of which.
