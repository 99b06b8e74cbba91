# Unreliable regions

**The problem.** If the reference lacks a paralogue, its reads pile onto the other copy, and each difference between the
two is a confident heterozygote. 40ce9da passed thousands of those. The rivals do too, but their users filter afterwards,
and our `PASS` is meant to be final. [The guide](../docs/calling.md#unreliable-regions) has the rules.

## The design

- **The usual depth is local.** No reducer sees a whole sample before genotyping, so each region sends a histogram of its
  depths to the blocks within a megabase (`baseline.rs`). It is made from the evidence, so `--reuse` gets the same one.
- **Sites count only where the depth itself is raised,** or [noise and damage look like a paralogue](reads-that-mislead.md#noise-that-looked-like-a-paralogue).
- **Sixteen samples speak for each block,** so the cost does not grow with the cohort.
- **Depth alone condemns nothing.** A stretch must be too deep, and also have too many heterozygotes or unbalanced ones.
  The usual filter on depth would take every hot spot's calls, and still leaves the rivals twice our errors.
- **In a cohort, a site at which people differ passes.** A difference between paralogues has the same share of everybody's reads.

## Masking true calls

The first version masked true calls, for two reasons. These are errors on the tuning seeds, 77001 to 77003.

| | One haplotype at 10% | HLA | *H. pylori* | Missing paralogues | SNP errors in 4 Mb of HG001 |
| --- | --- | --- | --- | --- | --- |
| A read counts throughout its window | 850 | 1,785 | 9,556 | 1,819 | |
| It counts only where it reaches | 783 | 1,591 | 9,490 | 1,839 | |
| And homozygous SNPs of the usual depth cut a stretch | 783 | 1,592 | 9,484 | 1,837 | 20 |
| **And a stretch needs a score of 12 for its depth, not 8** | 783 | 1,592 | 9,420 | 1,962 | 4 |
| 18 | 783 | 1,666 | 9,420 | 2,119 | 4 |

1. **The depth was wrong.** A read that told two haplotypes apart counted at all their sites, even those that it did not reach.
   So a divergent haplotype, whose windows are long, seemed nearly twice as deep as usual. `AD` and `DP` were inflated too.
2. **Chance reached the threshold.** 2 kb with 16 real heterozygotes, at about 1.3 times the usual depth, was masked. Raising the
   threshold costs 7% more errors among missing paralogues, but ordinary sequence is most of a genome.

The third row looked promising, since HLA had masks across dozens of homozygotes. With the depth right it earned nothing,
so it was built (2aaae9f) and removed. Also tried and dropped: masking any site of a stretch with an `AB` under 0.125.
It took the false sites of three cohorts from 28 to 26, and one more true site.

Knowing the depth also lets a mapping quality of 10 pass where the depth is usual. In whole duplications that took the
errors from 2,161 to 2,041.

## The result

Seeds 561204, 830917 and 294466, which were not used in tuning.

| Errors | Now | Without the mask | 40ce9da | The better rival |
| --- | --- | --- | --- | --- |
| Missing paralogues, one sample | 1,340 | 9,735 | 9,448 | 8,127, or 2,614 with a filter on depth |
| The same duplications, with the reference whole | 1,258 | 1,258 | 1,356 | 1,212 |
| Beside structural variants | 32 | 32 | 48 | 17 |
| HLA | 1,494 | 2,048 | 3,487 | 3,155 |
| 60 people: false SNP sites | 9 | 197 | 204 | 244 |
| 60 people: true sites missed, of 2,569 | 108 | 99 | 101 | 86 |

In one sample most of what is left is true variants inside the mask, which nothing tells from the paralogue's.

1,000 unrelated people on 75 kb, who all had a real paralogue of 15 kb of it, had 1 false site against 40ce9da's 101, and
missed 3 of 507 true ones against 1. Adding 100 of them to 900 with `--reuse`, and taking them away again, gave the bytes of
a run from scratch, in both the VCF and `unreliable.bed`.

## In detail

A region is listed if it is deeper than the sample's median within a megabase, taken apart for the autosomes, X and Y, and has one of these:

| Reason | What else it has |
| --- | --- |
| `DeepExcessHet` | Too many heterozygotes: about two SNPs a kilobase or more in one sample (`HD`), or in a cohort an `ExcessHet` of 40 at about twice the usual depth, or of 150 at an `RD` of 1.25 |
| `DeepImbalance` | Many heterozygous SNPs, most with about a quarter of the reads or less for one allele (`AB`) |

Hot spots, HLA at its usual
depth, families and repeated samples keep their calls. Over three times the usual depth, many SNPs in one sample count only if they are out of balance.
With the reference whole, no true call was lost in our tests. In 60 people with a missing paralogue, 9 true sites of 2,569 were. A haplotype with an extra copy of a repeat, as some in HLA have, may be masked there.
