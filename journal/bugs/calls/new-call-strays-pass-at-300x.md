# Reads from elsewhere make false heterozygotes more surely at 300x than at 30x

**Showed.** In one HLA set of `bench/accuracy`, 300x gave 759 errors, and three tenths of the same reads gave 655, 675 and 696.
With another seed it gave 440, against 432 and 453.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Not thinning, but depth. Short stretches gain reads that belong elsewhere: 204 false heterozygotes had an `AB` under 0.3,
and only 19 true ones. A genotype has none, half or all of the reads, so enough strays outweigh the prior however small their share.
At 30x they do so only by luck. The stretches are too short for `unreliable.bed`.

**Open.** Mostly mended. A filter on `AB` alone was tried first, and cost as much as it saved. Three changes took its place:

- A homozygote may have strays (`evidence/imbalance.rs`). In a deep pile it beats a heterozygote whose second allele has under 15% of the reads,
  or under 22% if that is the reference's, which the aligner favours. That mends the genotype, where a filter would lose a true homozygote.
- Chance clips in a deep pile linked the places where reads are clipped, and a chain got as few tries at assembly as one place. Now they must lie closer.
- [One slipped read could hide a true SNP](new-call-one-slipped-read-hides-a-snp.md).

These are errors in sets like those of `bench/accuracy --small`, with less ordinary sequence around the hard parts, made at 300x. A tenth of the
same reads is the 30x. They are sums over seeds 13 to 15, and only 11 and 12 were used in tuning. The last two rows have one seed, and three regions.

| | 30x, before | after | 300x, before | after |
| --- | --- | --- | --- | --- |
| HLA | 1,865 | 1,773 | 2,076 | 1,798 |
| One haplotype at 10% | 149 | 152 | 147 | 144 |
| Both at 10% | 46 | 33 | 92 | 48 |
| *H. pylori* | 2,711 | 2,705 | 2,625 | 2,615 |
| Segmental duplications | 324 | 324 | 300 | 300 |
| Missing paralogues | 349 | 348 | 329 | 329 |
| HLA, *H. pylori* and duplications, haploid | 2,331 | 2,333 | 2,196 | 2,074 |
| Beside structural variants | 33 | 33 | 48 | 44 |
| HG001, with stutter and without | 4 | 4 | 2 | 2 |

What is left are strays with a larger share. At 300x they always pass, and at 30x only mostly. True heterozygotes whose reads are lost have the same shares.

**Test.** `a_few_stray_reads_pass_no_more_often_for_being_ten_times_as_many` and `a_deep_homozygote_stays_one_though_a_tenth_of_the_reads_show_the_reference`.
Expected to fail: `strays_that_are_a_fifth_of_the_reads_pass_no_more_often_for_being_ten_times_as_many`.

**Cost.** A true variant in under 15% of a deep pile, such as a mosaic one, is no longer called. A homozygote with many strays has a `GQ` of about 30,
or of 10 in a gVCF if it is `0/0`. The first form of these changes [lost some true heterozygotes](new-call-grown-repeats-lost-in-deep-piles.md).
