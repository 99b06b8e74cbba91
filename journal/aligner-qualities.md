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
On seed 77411, with all changes on this page, eleven have the same errors, and `paralogues` has 1,571 for 1,581. The later build of both runs had other changes too.

## Satellites

| Diverged simple satellite | µs | Clipped bases a read |
| --- | --- | --- |
| Before | 39 to 43 | |
| [No holes in the map](real-genome.md#the-snps-that-were-lost) | 34 | 17.4 |
| And a place of each seed is tried | 26 | 14.7 |
| And a probe that matches over 8 times beside the mate is passed over | 22 | 14.8 |
| That alone, with an early end of the scan | 29 | 17.3 |
| **Both, and no second gap at a place in an array** | 20 | 15.0 |

The rarest seeds of a read that is 5% from its array are those with a change, and they match other arrays by chance. So the cheap try often left a mate unmapped, and the full search followed.
Trying each seed costs undiverged alpha 1.2 µs, so it is done only for a read that has a rare seed, or one that the genome lacks.
A third of what is left is the 7% of these pairs that get the full search, mostly since they fit the ends of arrays, which are not on the map.

The map now probes one tile in three, and is the same. Listing it takes 0.37 s for 0.64, with the opening of the index.

## The whole job

`bench/mix run` at 1,500 Mb with 6 million pairs, on three cores of a shared machine: medians of three alternating runs, with the worst in brackets. The older build is from before
[the map was mended](real-genome.md#the-snps-that-were-lost). A genome of 3.1 Gb on 32 busy cores costs more, so these cannot be set beside the 13.0 above.

| µs a pair | Before | Of which aligning | Now | Of which aligning | Goal |
| --- | --- | --- | --- | --- | --- |
| The mix | 9.5 (9.6) | 3.7 | 8.5 (9.1) | 2.8 | **7: missed** |
| The trio | 8.3 (8.4) | 2.1 | 7.7 (7.8) | 1.7 | **5.5: missed** |
| Diverged simple satellite | 51.5 (57.0) | 41.1 | 28.3 (30.0) | 21.0 | **20: missed** |
| Foreign | 51.3 (51.9) | 45.7 | 51.8 (59.1) | 46.5 | **20: missed** |

Recall rose from 98.56% to 98.58% for SNPs, and from 98.32% to 98.37% for indels.

**The floor.** Here a look-up's two pages take about 45 ns. An ordinary pair makes about four, and reads the genome in about three places, which is 0.25 µs. Reading its letters, finding its minimizers and comparing
it are about 0.35. So if every pair were plain it would take about 0.6 µs, and it takes 1.7. The rest is flat: 0.3 for first rounds, with their gaps and scans, 0.13 for all minimizers, and 0.15 for minibwa's one pair in 4,000.
A foreign pair's 560 look-ups alone are 25 µs, so its goal cannot be met with this table.

## What failed

| Tried | Result |
| --- | --- |
| A filter before the guesses, of 32 bits a bucket, built in memory | Foreign pairs 27 to 28 for 39 to 42, with the same hits. That is still over the goal. As a file it would take 0.3 GB, and a job could not resume with an index that had been made again |
| Counting a foreign pair's chance matches only where they lie together | A wrong guess: the 6% that reach minibwa have under 27 seeds. And 32 fewer of 60,000 reads that are 10% from the reference were sure and right |
| No minibwa for pairs of 50 bases in repeats | 4.1 for 80, but 0.6% fewer reads are sure and right. `--no-minibwa` offers that already |
| No gaps in an array for a read that is not clipped | 0.3 to 1.3 less, but 88% of alpha's pairs are proper, for 92% |
| Ending a scan in an array at the first fair fit | No faster |
| A second cheap try even if the first leads outside the arrays | 1.5 less in the simple satellite. Not kept, since it would change the search of reads that do lie outside |
| One unit of code generation for the aligner's crate | Within 2%, or 4% in satellites |

Profile-guided builds were not tried. `logstep index` took about three minutes on three cores for the 1,500 Mb, and was left as it is.
