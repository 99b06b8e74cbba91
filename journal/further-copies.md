# Further copies: one model, and a filter for what it cannot tell

**The problem.** A spliced copy of a gene makes false SNPs in its exons, and false deletions of its introns. [Three rounds of rules](reads-that-mislead.md#foreign-reads) had each shrunk that, and left three tests that were expected to fail.
All the rules ended in a yes or a no. But a lone intron of a copy and a true deletion in a deep place give the same reads, but for chance: 75 against 60 fragments inside, and 15 against 24 that skip. No threshold can get both right.

Nobody had tried an uneven library or an exome with copies either. `bench/spliced` now does, and there the rules failed in 2% and in 40% of all exons.

The thresholds and figures here have since [given way to stricter ones](ordinary-people.md).

## The design

- **One hidden Markov model** (`pile/foreign/surplus.rs`) runs along a region in legs of 200 bases. Its state is what the sample has (nothing odd, an intron, a deletion, a gain nearby, or a copy of three strengths) and the library's own level.
  It sees the middles of reads, which are evenly spread right up to a copy's end. Shores make a change of state cheap, by what their fragments do. Four kinds of library are tried, from even to baited, and each counts by its likelihood.
- **Three answers.** Reads are dropped only near an end that is 99.9% a copy's. Any other place with a chance of 1% is *contested*. The evidence keeps those stretches, so the last stage can filter a record, or leave out one sample's genotype.
- **What went:** the search for an exon's far end, the deepest dip, the odds of a lone intron and of long exons, the links between suspects, the exon that was carried from batch to batch, and a mapping quality of 9 that stood for a filter.
  The folder still grew, by 250 lines. A microbe's islands keep their own rules, since they may be far shorter than a leg.

**A wider padding was not taken.** An exon that runs out of sight pays for no end there, so a raised depth at a border is contested. That costs no bytes, where 2,048 bases would shuffle 5% more.

## Figures

`bench/spliced --seed 77431 --repeats 2`, run once, after the last change. Before is f27e194a. Each cell has 30x, and then 15x.

| | Before | Now |
| --- | --- | --- |
| Exons with a false call, of 1,200: even | 0, 0 | 0, 0 |
| Uneven | 30, 18 | 1, 0 |
| Baited | 423, 544 | 0, 1 |
| True SNPs lost in those exons, of about 2,500: even | 1,420, 1,756 | 1,576, 1,906 |
| Of those, without any record | 851, 1,124 | 182, 357 |
| Lost in baited exons | 716, 540, and 391, 534 miscalled | 1,556, 1,675, and none |
| Lost beside the exons, of 11,000: even | 43, 371 | 84, 437 |
| Uneven | 187, 481 | 741, 1,101 |
| Lost among structural variants, of 8,500: even | 4, 172 | 4, 172 |
| Uneven | 14, 123 | 96, 147 |
| Deletions with an intron's ends lost, of 400: even | 0, 12 | 0, 13 |
| Uneven | 16, 27 | 84, 134 |
| Of those, without any record | 16, 27 | 8, 19 |
| SNPs lost around those deletions, of 3,900: uneven | 90, 139 | 492, 781 |

**The price is in the last rows.** There every deep stretch has such a deletion in its middle, which is just what copies look like, and a row of them looks like a gene. One true deletion in seventy has those ends.

In `bench/accuracy --seed 561204`, false SNPs among missing paralogues fell, and with them the errors, from 495 to 476. Three sets are worse, each by true variants that are now filtered: `structural` from 14 to 17, in a stretch
of 3 kb that is half as deep again, HLA from 398 to 399, and *H. pylori* from 2,727 to 2,728. Of the real reads, the child's eighths have 302 errors in place of 301, and all others are as before.
`bench/results/accuracy-beside-f27e194a.json` has both builds. The model takes about 1.6% of a serial run of the trio, by one profile of a dev build.

## What each step gained

Exons with a false call. The seeds differ from row to row, and each was used to find the next fault, so compare only within a row.

| Step | Set | Without | With |
| --- | --- | --- | --- |
| The model | Uneven, 3,600 exons | 95 | 5 |
| The model | Baited, 600 | 193 | 12 |
| A gene's own ends no longer count towards the rate of chance signs | Baited, 1,200 | 15 | 3 |
| The share of reads that take a short skip | True deletions lost, uneven, of 1,200 | 552 | 358 |
| A lower threshold near a sure copy, with more doubt at borders | Even and uneven, 7,200 | 6 | 3 |

## Wrong guesses

- **That a median is the usual depth.** Two long exons raised it by 8%, so an even library looked uneven, and their introns passed. It is now the mean of the kilobases near it.
- **That a copy could sit on any level.** Two hundred deletions in a row became one gene in a library of two thirds the depth. A copy that leaves the depth as usual now cannot last long, except under baits.
- **That reads which go elsewhere at both ends are a gain's.** It saved nothing in `structural`, and let whole exons pass. A copy's differences are false wherever it lies. Only reads that go back, or on nearby, now show a gain.
- **More doubt at every border,** 10 dB in place of 5, lost 4 true variants in the parts of the real child's reads. Across a genome that is far more than it could save. Only baited libraries have it.
- **That one person's doubt is a cohort's.** Sixty people who share a missing paralogue lost 82 of 938 true sites, since all their carriers were contested. A variant now passes if others who have the copy lack it. They still lose 15, and their false sites fell from 29 to 24.
- **That batches do not matter.** Reads that one batch had doubted showed the next no end, and an island that a later batch found vouched for sites that were called already.

## A copy that samples share

At first a record passed unless most of its carriers were contested. But of those who share a copy, some are contested, and others keep a few of its reads at a low weight, with a `PL` such as 24,1,0.
The contested sample was given `./.` only after its reads had made the allele common, so the others became carriers, outvoted it, and passed with its `QUAL`. No bench had a cohort with spliced copies.

Now a carrier has a vote only if its reads are placed, and outweigh the prior by 20 dB alone. A record that passes is genotyped again without the contested samples' reads.
The exception stays: a variant that several contested samples lack is left alone.

These are the reads of `bench/spliced` at 60x with seed 41873, dealt out among the samples, and run once. Each set has 600 exons and about 6,800 true SNPs.
The rule that reads be placed came from three false calls, of which two were on this seed, so it is not quite fresh.

| Library | Samples | False records that pass | Of those, with a `./.` | True SNPs that pass |
| --- | --- | --- | --- | --- |
| Even | Four at 15x | 24 → 4 | 20 → 0 | 6,010 → 6,002 |
| Uneven | Four at 15x | 26 → 9 | 17 → 0 | 5,311 → 5,301 |
| Even | Two at 30x | 0 → 0 | 0 → 0 | 6,001 → 6,000 |
| Uneven | Two at 30x | 2 → 1 | 1 → 0 | 5,349 → 5,349 |

`bench/accuracy` has not been run since, so the figures for the sixty people above are from before this change.

## Left open

In a cohort, a copy's SNP still passes where no carrier is contested. With four samples at 15x, the false records above lie in 1 of 600 exons of the even library and 4 of 600 of the uneven one, and a few lie outside the exons.
A cohort that is joined from gVCFs knows of no contested stretches, since those are only blocks of `GQ` 0.

In one sample, about one exon in 2,000 still passes a false call in uneven and baited libraries: 2 of 4,800 on the last seed, and 2 of 7,200 on the one before, which led to the last change. None did in 6,000 of even ones.
One cause is known. Where most of a region is 1.6 times as deep as the rest, an exon with a copy in the rest has just the usual depth, and only its ends speak for it.
If it is a gene's outermost exon, and the end with the intron lies across the region's border, that is too little. A wider padding would show that end.
The test is `foreign::and_where_it_reaches_into_a_region_that_is_mostly_deeper`, which is expected to fail.

The weights were set by hand from rough rates, and tuned on made-up reads. No real copy and no real exome has been scored.
