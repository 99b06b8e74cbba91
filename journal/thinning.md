# Thinning, and what must not notice it

Piles are thinned to about 250 reads, so a genome of 300x is thinned everywhere. Three bugs came of counting reads after that:
[no mask](bugs/calls/large-inputs-01-no-mask-in-deep-samples.md), [wrong duplications](bugs/calls/large-inputs-03-deep-duplications-heterozygous.md)
and [starved neighbours](bugs/calls/calls-03-thinning-starves-neighbour.md). The rule now is that whatever compares one depth with another
undoes the thinning first. Shares at one position, such as `AB`, `FS` and `QD`, need not. `DP` and `AD` stay thinned.

| What counts reads | How it allows for thinning |
| --- | --- |
| The usual depth, a SNP's score, `RD`, and so `LowMQ` | The evidence has the factor for each position (`evidence/thinning.rs`) |
| Dips in depth, and the weight of shadows against the depth | The same factor, and each read's `stands_for` |
| The genotype of a long duplication | Each read's `stands_for` |
| The sex, from the depth of X | The factor, in place of a measure of its own above 100x |

## Accuracy

Errors in SNPs and indels together, where a wrong genotype counts as two. The sets are those of `bench/accuracy --small --seed 561204`,
made once at each depth by setting the `depth` of their `Library`, and without the rivals. "Before" is 27d24a8. They are a quarter of the
usual size, and of one seed, so a few errors either way are chance.

| | Of | 30x, before | after | 300x, before | after |
| --- | --- | --- | --- | --- | --- |
| HG001, plain | 940 | 0 | 0 | 0 | 0 |
| HG001 with stutter | 940 | 5 | 5 | 0 | 1 |
| One haplotype at 5% | 2,126 | 0 | 0 | 0 | 0 |
| One at 10% | 4,168 | 43 | 43 | 35 | 35 |
| Both at 10% | 4,202 | 109 | 109 | 73 | 82 |
| HLA | 4,843 and 6,052 | 504 | 504 | 796 | 759 |
| *H. pylori* | 4,269 | 489 | 489 | 468 | 468 |
| Segmental duplications | 897 | 158 | 158 | 150 | 149 |
| Missing paralogues | 782 | 169 | 169 | 308 | 152 |
| Beside structural variants | 645 | 0 | 0 | 0 | 0 |
| SNP sites in 15 people with a missing paralogue | 870 and 862 | 7 | 7 | 53 | 2 |

Nothing has changed at 30x. The two depths draw other people for HLA. A tenth of the reads of those at 300x gives 696 errors, so
HLA was 9% worse at 300x than at 30x. The cause was [reads from elsewhere](bugs/calls/new-call-strays-pass-at-300x.md), and that page has a newer
table, of more seeds. The table is from before [a change to `StrandBias`](bugs/calls/new-call-deep-homozygotes-fail-strand-bias.md),
which saves 6 more errors in the duplications, and 2 in the paralogues.

| Wrong genotypes in tandem duplications of 80 to 250 bases, of 240 | 30x | 100x | 300x | 600x |
| --- | --- | --- | --- | --- |
| Homozygotes, before | 2 | 0 | 33 | 40 |
| after | 2 | 0 | 0 | 0 |
| Heterozygotes, before | 36 | 27 | 1 | 0 |
| after | 36 | 8 | 2 | 6 |

## After a tester's finds

The fixes for [shares of clear reads](bugs/calls/new-call-shares-of-clear-reads.md), [many copies](bugs/calls/new-call-many-copies-not-masked.md),
[doubled duplications](bugs/calls/new-call-duplication-called-twice.md), [grown repeats](bugs/calls/new-call-grown-repeat-wrong-length.md),
[triplications](bugs/calls/new-call-triplication-called-as-duplication.md) and [rival alleles](bugs/calls/new-call-rival-alleles-hide-a-site.md), on sets made in the same way.
These are sums over seeds 561204, 830917 and 294466, and rows with a star have only the first. HLA was looked at in choosing between two forms of the second fix.

| | Of | 30x, before | after | 300x, before | after |
| --- | --- | --- | --- | --- | --- |
| HG001, plain\* | 940 | 0 | 0 | 0 | 0 |
| HG001 with stutter | 2,820 | 13 | 13 | 1 | 1 |
| One haplotype at 5%\* | 2,126 | 0 | 0 | 0 | 0 |
| One at 10% | 12,307 | 141 | 141 | 86 | 87 |
| Both at 10% | 12,590 | 158 | 158 | 100 | 98 |
| HLA | 16,890 and 18,710 | 1,427 | 1,427 | 1,717 | 1,754 |
| *H. pylori* | 11,342 | 2,242 | 2,244 | 2,142 | 2,141 |
| Segmental duplications\* | 897 | 158 | 158 | 143 | 143 |
| Missing paralogues | 2,668 | 518 | 510 | 484 | 481 |
| Beside structural variants | 1,975 | 2 | 2 | 2 | 2 |
| SNP sites in 15 people with a missing paralogue\* | 870 | 7 | 7 | | |
| Real reads of HG002 and NA12878, at their own depths | 432 | 4 | 4 | | |

HLA is 2% worse at 300x, and worse with each seed. With the first, nearly all of that is one place, where strays are a fifth of the reads.

The table is from before [a change to the merging of mates](bugs/calls/new-call-amplicon-insertion-lost.md). With that, HLA has 1,444 errors at 30x and 1,944 at 300x,
and the paralogues have 492 at 300x. No other figure moves by more than 4. At 300x, HLA has 1,828 if clipped mates that stay apart give up their overlap again,
and 1,754 if mates are not merged by their bases either.

## With all the fixes

The same sets again, against 27d24a8. These are sums over the three seeds, and rows with a star have only the first.

| | Of | 30x, before | after | 300x, before | after |
| --- | --- | --- | --- | --- | --- |
| HG001, plain\* | 940 | 0 | 0 | 0 | 0 |
| HG001 with stutter | 2,820 | 13 | 13 | 1 | 1 |
| HG001 with short inserts\* | 940 | 10 | 10 | 0 | 0 |
| One haplotype at 5%\* | 2,126 | 0 | 0 | 0 | 0 |
| One at 10% | 12,307 | 140 | 141 | 88 | 87 |
| Both at 10% | 12,590 | 166 | 156 | 109 | 100 |
| HLA | 16,890 and 18,710 | 1,494 | 1,425 | 2,297 | 1,793 |
| *H. pylori* | 11,342 | 2,239 | 2,244 | 2,122 | 2,141 |
| Segmental duplications\* | 897 | 158 | 158 | 150 | 143 |
| Missing paralogues | 2,668 | 512 | 510 | 1,083 | 482 |
| Beside structural variants | 1,975 | 2 | 2 | 2 | 2 |
| SNP sites in 15 people with a missing paralogue\* | 870 and 862 | 7 | 7 | 53 | 1 |
| Real reads of HG002 and NA12878, at their own depths | 432 | 4 | 4 | | |

At 30x no kind is worse beyond chance. At 300x none is worse than at 30x but HLA. A tenth of the same people's reads gives 1,710 errors there, so 300x is 5% worse:
689 against 641, 641 against 561, and 463 against 508. One such set moves by a tenth by chance, but [strays](bugs/calls/new-call-strays-pass-at-300x.md) are a known cause.

The sets of full size, at 30x and with seed 561204, compare so with `bench/results/accuracy.json`. The rivals, `ceu`, `calibration` and `breakpoints` were not run again.

| | Plain | Stutter | Short inserts | 5% | 10% | Both at 10% | HLA | *H. pylori* | Duplications | Paralogues | Structural |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recorded | 0 | 46 | 74 | 6 | 188 | 100 | 504 | 2,745 | 461 | 490 | 15 |
| Now | 0 | 45 | 76 | 9 | 193 | 77 | 459 | 2,734 | 461 | 484 | 15 |

## The cost

Over those sets, the evidence grows by 0.3% at 30x and 0.7% at 300x, with 32 bytes for each file of reads. Its format is now 3, and `--reuse` refuses older outputs.

CPU time may have risen by a few percent, within the noise of a crowded machine. In seven alternating serial runs of release builds over 500 kb, the median was 3.09 s before
and 3.21 s after at 300x (ranges 2.60 to 3.60, and 2.75 to 4.05), and 0.30 s for both at 30x. One run of each small set above, hard ones and all, came to 179 s and 180 s at 300x,
and to 23 s and 27 s at 30x.
