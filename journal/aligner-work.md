# Aligning with less work

**The problem.** After [tuning](aligner-speed.md), aligning was still the largest part of a job, and no one step of it was large. The aim was half its time with AVX2,
on references of 1,000 Mb and more and on real reads, with the same index.

**We just missed it: 50% to 59% of the time is left.** Old and new were linked into one program and took turns, on one core of a crowded machine. So the ratios are better known than the times.
The real reads cover 100 kb, and were aligned again and again.

| With AVX2, three runs | 1,000 Mb | 3.1 Gb | µs a pair at 3.1 Gb, in the quickest run |
| --- | --- | --- | --- |
| 300,000 pairs of `bench/patient` | 0.53, 0.53, 0.53 | 0.51, 0.50, 0.53 | 1.40 for 2.80 |
| HG002 | 0.56, 0.54, 0.59 | 0.58, 0.54, 0.59 | 2.37 for 4.38 |
| NA12878 | 0.53, 0.57, 0.56 | 0.54, 0.52, 0.54 | 1.13 for 2.16 |

In single runs, a whole job at 3.1 Gb spent 0.54 of its old time in the aligner. At 1,000 Mb the portable path has 0.50 and AVX-512 0.55. Reads of 75 bases have 0.54. Single reads have 0.72, and so have pairs that are
5% or 10% from the reference. Checking a 3.1 Gb index as it opens takes 0.38 CPU seconds for 0.56, over 16 threads. Building it took 1,140 CPU seconds, of which the seed table is a sixth; at 100 Mb that fell by 7%.

## Where the time was

Counting pairs by the round that ended their search told more than a profile. At 3.1 Gb, of 2.7 µs:

| Pairs | Share | µs each | ns a pair of all |
| --- | --- | --- | --- |
| All: eight look-ups, and the plain path | 100% | 0.95 | 950 |
| Not plain, but settled by those eight seeds | 18% | 2 | 350 |
| Settled by all their rare minimizers | 3.6% | 9 | 310 |
| In satellites | 1.9% | 29 | 530 |
| In other repeats | 0.4% | 37 | 160 |
| Foreign: guessed seeds, and minibwa for one in four | 0.36% | 100 | 350 |

**The limit is pages, not lines.** In a C loop over the table, in huge pages, a random address cost 10 ns at 1.3 GB and 24 ns at 4 GB. The next line of the same page was free.
That time adds to all other work. With one prefetch every 200 instructions an address cost 170 ns, with 4 in a row 60, and with 32 or more 30. So a software pipeline is
the worst layout on this virtual machine. A pair now touches about 15 pages, which is 0.36 µs at 3.1 Gb: over a quarter of what is left.

## What each change gains

These are shares of the old time, at 3.1 Gb. The parts of a row were not timed apart.

| After | Simulated | HG002 |
| --- | --- | --- |
| Gaps one at a time, before any tuning | 0.99 | 1.62 |
| Two seeds for a plain pair, one list at a time, few candidates, scans that end early | 0.69 | 1.02 |
| No minibwa for a wide gap in a tandem repeat | 0.70 | 0.65 |
| No minibwa for a chance match, three mismatches for a gap, cheaper packing and look-ups | 0.55 | 0.57 |
| Stopping at a lasting tie, and no more seeds for a mate that has three | 0.54 (at 1,000 Mb, from 0.61 to 0.555) | 0.56 |
| Short lists prefetched by the group, fewer second passes for gaps, and small things | 0.51 (at 1,000 Mb) | 0.52 (likewise) |
| More care for reads that fit poorly: see below | 0.51 | 0.56 |

- **Two seeds.** The old proof asked for two more unique windows than mismatches. But once two unique seeds lead to a pair, another place can be the true one only if an error or a variant
  made each of them. So seeds are looked up in waves, one a mate, and 55% of the pairs need only the first. A mate that shows any repeat still needs the proof, or a scan beside the other.
- **One list at a time.** Seeds that overlap have nearly the same places, so a round of 1,000 checked most of them three times. Now a long list bars the seeds that overlap it.
- **The mate at the same distance.** Copies of a long repeat mostly have the mate where the best pair has it, in the same page. So candidates are ranked as pairs, and only 8 are aligned, where 48 were.
  That deleted the columns of places. It also makes a tenth more of a satellite's reads sure and right.
- **Gaps.** For one gap, the best score from each base on is worked out backwards, on 128 diagonals that do not depend on each other. A second pass tries a detour on the way to the best diagonal.
  That is exact for one gap, and greedy for more. Against the banded program it altered 6 of 586,000 sure simulated reads, and 15 of HG002's 20,800. Of those 15, 8 lie in one long imperfect tandem repeat, and most of these are now clipped.
  The others got a gap where they had been clipped, since the old test for adapters is gone.
- **Chance matches.** A random pair shares a 21-mer with a 3.1 Gb genome one time in four, and then went to minibwa for 300 µs. Small references had hidden that.
- **Clipped ends,** which `--cram` aligns again, are mostly noise in real reads, and went to minibwa. Now they stay on the fast path. On HG002 they add 0.7 µs a pair, for 1.8.

## What it cost

[Most of this has since been won back.](aligner-accuracy.md)

"Sure" is a mapping quality of 10 or more.

| Reads at 3.1 Gb | Sure and right, before | Now | Sure and wrong, before | Now |
| --- | --- | --- | --- | --- |
| 600,000 from all over | 585,696 | 586,058 | 47 (17 at a quality of 30) | 64 (7) |
| 460,000 from the real chromosome 20 | 456,626 | 456,654 | 31 | 31 |
| The same, unpaired | 454,502 | 454,576 | 69 | 91 |
| 40,000 that are 5% from it | 39,508 | 39,493 | 31 | 26 |
| 40,000 that are 10% from it | 37,381 | 37,174 | 124 | 149 |

Most of the last row's loss had reached minibwa only by a chance match.

In `bench/accuracy`, three seeds showed no workload worse beyond its noise, but for `hla`, and delly found the same 201 breakpoints. **Its SNP errors rose by 1.7% over 20 seeds:** by 26 to 35 of about 300 in three, while they fell by 26 in one.
The swings that we looked into were single loci, where the caller finds or loses a second haplotype. In one, reads of an inserted Alu had found a better fit than before. The old banded program in the new search gave the same swings.

**On the three seeds of the manual's tables, `het10` is worse than in 0.1.0:** 717 errors for 645, and beyond its noise in one seed. `hom10` is beyond it in that seed too, but level in the sum, at 224 for 223. `hla` has 1,418 for 1,425,
and the other workloads are level. In our own three seeds, `het10` had 613 errors for 655 before this change.

## What failed, and wrong guesses

| Tried or considered | Result |
| --- | --- |
| A map of how unique each stretch is | Not built. It would spare one seed of two, and cost a page and a scan for the mate |
| One line a seed, without a directory | Not built. It would now save 0.13 µs at 3.1 Gb, for a new index 1.6 times as large |
| Gaps with no second pass | 55 of HG002's reads changed, and two close gaps became one gap and mismatches |
| Trusting the first seeds of a read that fits poorly | More false SNPs from paralogues that the reference lacks: up to 101 for 76. Half of its differences now count against it |
| At most 3 extensions a read, unless a place is nearly the best | No faster, and 93 sure and wrong reads for 71 |
| 3 to 5 candidates, 2 scans a round, a sample of 2 | Within 4%, and up to 60% more sure and wrong reads |
| No long lists once one mate is certain | No gain that could be measured on real reads |
| Groups of 64 to 1,024 reads | Within 3% up to 512 |

## What is left

Satellites are still a quarter of the time, for 2% of the pairs. Their profile is flat: each pair takes 28 seeds, 37 comparisons, 16 places and 3 scans, and only a quarter of them end sure.
Foreign pairs are a tenth at 3.1 Gb, for their 300 guessed seeds. On HG002, gaps are a fifth, and mostly those of rivals in tandem repeats.
