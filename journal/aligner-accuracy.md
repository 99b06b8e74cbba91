# Winning back the aligner's accuracy

**The problem.** [Halving the aligner's time](aligner-work.md) was to cost no accuracy, but four figures were worse than 0.1.0's. We suspected the greedy gaps and the cut to 8 candidates.
Each shortcut got a switch, and 0.1.0's aligner was linked into the same program, so that both could be compared read by read. Each figure had a cause of its own.

| | 0.1.0 | 5d5d6d5f | Now | Cause |
| --- | --- | --- | --- | --- |
| `PASS` calls of HG002 in the AT repeat at 20:10,098,308-10,098,655 | 0 | 18 | 0 | Greedy gaps |
| Sure and wrong, of 1.8 million reads at 3.1 Gb | 248 | 273 | 133 | The count of unseen copies |
| Errors of `het10`, in five seeds | 1,078 | 1,140 | 994 | Divergent pairs that were lost, or unsure |
| Errors of `hom10` | 305 | 304 | 240 | The same |
| Missed variants, with reads of 36 or 50 bases | | 1% more | 1% more | Not the aligner |

"Sure" is a mapping quality of 10 or more. The 3.1 Gb index had no minibwa. Three of the five seeds are those of the manual's tables, so those are no longer untouched by tuning.

## Exact gaps

The greedy search merged close gaps, or clipped a read that needed three. Now a flank that one gap does not explain gets a dynamic program, on the same 128 diagonals (`fast/gaps.rs`).
Insertions are the usual running maxima. Deletions are spread only from the few lanes that lead, which spares a scan across the lanes.

| Reads that fit worse than in 0.1.0 | Of 10,000 at 10% | Of HG002's 21,000 | HG002's time |
| --- | --- | --- | --- |
| Greedy | 142 | 7 | 1 |
| One gap only | 2,130 | 64 | 0.87 |
| Exact, looking again for leading lanes after each | 5 | 1 | 1.56 |
| Exact, looking once | 5 | 1 | 1.2 |
| **The same, only if some diagonal would spare mismatches** | 20 | 3 | 1.11 |

In a tandem repeat half of the lanes lead, which is why looking again was slow. Before the last step, there were five programs for 100 simulated pairs, and one in twelve gained anything.

**A wrong guess:** exact gaps did nothing for `het10` (1,141 errors for 1,140). Nor did 48 candidates matter much: they placed 10 more reads of 20,000.

## Unseen copies

A read in a repeat loses quality by the length of its rarest unchecked list. Since a long list bars the seeds that overlap it, that could be a barred list of a dozen places, in a satellite of thousands.
Now a list that was too long to check comes first. That leaves 0.04% fewer reads sure and right than 0.1.0, where there were 0.06% more. Of the reads that became unsure, one in fourteen was wrong.

| Sure and wrong, of 800,000 at 1,000 Mb | |
| --- | --- |
| 0.1.0 | 63 |
| 5d5d6d5f | 93 |
| with 48 candidates | 91 |
| with no end at a lasting tie | 97 |
| with no barred seeds | 81 |
| counting lists of over 64 places first | 72 |
| **counting those of over 500 first** | 59 |

Of 600,000 single reads, 31 are sure and wrong, for 0.1.0's 28. But 15 of them have a quality of 30, for 9. Three times the places, or the sample, mended one at most.

## Divergent pairs

0.1.0 placed some only because a chance match sent them to minibwa, which is too dear on a large genome. Four changes to the last round more than make up for that.
The figures are the errors in the four sets of `het10` and `hom10` that differed most.

| | Errors |
| --- | --- |
| 0.1.0 | 532 |
| Exact gaps, and the new count of copies | 629 |
| and transitions guessed for the lowest 8% of hashes, not 4% | 579 |
| That, and crowded-out candidates no longer make a pair unsure | 551 |
| That, and transitions guessed for a proper pair too, if both mates fit poorly | 520 |
| That, and guessed seeds of up to 40 places | 553 |
| That, and barred lists of up to 150 places checked at last | 534 |
| All of them | 482 |

The last two became one limit of 100, in the round of transitions alone. In the round before it, they made 35 ordinary reads sure and wrong for 29.

## What was no loss of the aligner's

- **Short reads.** Of 92,000 reads of 36 bases, 22 had moved. The missed variants are tandem duplications of 12 bases and insertions of 30, which no such read spans.
  They are still called, but [filtered as `Imprecise`](gvcf-records.md#lengths-that-no-read-spans). With those counted, eight runs miss 874 for 0.1.0's 873.
- **`hla`** swings by one locus. In the largest swing, every read there was aligned as in 0.1.0, and 30 calls fell on the other side of the threshold of `DeepExcessHet`.
  Six seeds give 3,109 errors for 0.1.0's 3,119.

## The price

Aligning takes 3% longer at 1,000 Mb and 5% at 3.1 Gb, 4% for NA12878's reads and 11% for HG002's. Pairs that are 10% from the reference take a third longer.

## Winning back the time

Shares of `perf`'s samples in single runs, for 100 Mb at 8x. The VCF stayed the same.

| Change | Before | After |
| --- | --- | --- |
| The hash of a read's bases adds up numbers of 16 letters. Its vector loop had been compiled to 4 and 8 bytes at a time | 1.4% | 0.6% |
| A site's two lists lie within it: allocating, in the reducers | 4.2% | 3.1% |
| A sorted BAM's reads are prefetched 64 at once, not one by one: their merge, for 10 Mb at 30x | 5.6% | 2.9% |

At 3.1 Gb, about three tenths of the aligner's time are waits for pages, and the rest is flat. None of these gained over 1% there: prefetching a read's letters, its list of seeds, the stretch
in which its mate is sought, or lists of up to 8 places. Nor did a loop of its own for the packer's prefetches, at 1,000 Mb. Prefetching only a bucket's own lines was 16% slower, since a vector reads past its end.

**Why 8x gains less than 30x.** Reducing goes by the genome and its variants, and has gained little since 0.1.0. It is a third of the CPU time at 8x, and nearly half at 3x. No function has a tenth of it.

**Inputs that were not tuned.** These are 0.1.0's CPU time over ours, for a million pairs or fewer on 10 Mb of chromosome 20, in one run side by side on a crowded machine. Our build had no LTO,
which costs it a seventh or more. So small a reference has few repeats, where we gained most.

| | Default options | `--cram --gvcf` |
| --- | --- | --- |
| 30x | 1.27, or 1.48 for 5d5d6d5f with LTO | |
| 300x | 2.16 | 4.14 |
| Forty qualities | 1.13, or 1.62 likewise | 3.17 |
| 30x, with 6,660 targets | 1.19 | |
| A sorted CRAM, a sorted BAM, and an unaligned BAM | 2.40, 1.76 and 3.26 | |

Forty qualities gain least. A quarter of their time is inflating, which [we could not make quicker](inflater.md#what-did-not-pay).
