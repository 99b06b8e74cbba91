# Aligning real reads with less work

**The problem.** [The mix](real-genome.md) spent 5.1 of its 13.0 µs a pair in the aligner, which had been tuned on simulated reads. We counted pairs and cycles by the round that ended their search.
That showed two things that no profile had, since the same functions serve every round.

Times are µs a pair of the aligner alone, with its clips, on one core of a shared machine with AVX2. The reference is `bench/mix`'s at 1,500 Mb, with the seed table in huge pages.
Each is a single run beside the other version, and such runs differ by a tenth. The counts are exact. "Sure" is a mapping quality of 10 or more.

## What each change gains

| Change | Pairs that it concerns | Ordinary pairs | The trio |
| --- | --- | --- | --- |
| Mismatches of low quality ask for no more seeds | Those that need all minimizers: 6.5% to 1.8% | 2.29 to 1.89 | 1.90 to 1.59 |
| A pair with an `N` may be plain | Those that the first round settles: 27.7% to 13.5% | 1.98 to 1.74 | 1.66 to 1.49 |

- **Qualities.** A read that differs from its place may come from a copy that its first seeds have missed, so half of its differences counted against it. A base of a quality under 20 is now taken for an error, which would cost every place alike.
  Scores and clips still ignore qualities, so nothing is cut off. Of the trio's 350,000 reads, one moved. Of 2.4 million ordinary reads, 189 more are sure and right, and 45 are sure and wrong, for 43.
  Still counting such a base where a common seed covers it left 3.3% of the pairs to all minimizers, and 43 wrong.
- **Unknown bases.** 18% of the trio's pairs have an `N`, and each took all four waves and a search. No simulator had made one. It now counts as a mismatch, as it did in the search.

On seed 8101, fifteen workloads of `bench/accuracy` have the same errors as before, but for one more in `het10` (265) and one fewer in `duplications` (1,289).

## Satellites

| Diverged simple satellite | µs | Clipped bases a read |
| --- | --- | --- |
| Before | 39 to 43 | |
| [No holes in the map](real-genome.md#the-snps-that-were-lost) | 34 | 17.4 |
| And a place of each seed is tried | 26 | 14.7 |
| **And a probe that matches over 8 times beside the mate is passed over** | 22 | 14.8 |
| That alone, with an early end of the scan | 29 | 17.3 |

The rarest seeds of a read that is 5% from its array are those with a change, and they match other arrays by chance. So the cheap try often left a mate unmapped, and the full search followed.
Trying each seed costs undiverged alpha 1.2 µs, so it is done only for a read that has a rare seed, or one that the genome lacks.
