# What the filters about copies cost ordinary people

**The problem.** Three filters look for reads or depth that are not what they seem: a microbe's islands, spliced copies of genes, and `DepthOnly`. Each had been tuned on its artefact, and tried on few people who lack it.
Independent tests then found that [they took true variants](bugs/calls/ordinary-sequence-taken-for-copies.md) from most men, from anybody with a large deletion, and from libraries with long fragments or chimeras.

**The rule.** On a panel of ordinary people, a filter loses no true call that d638dbd3 passes, or at most a tenth as many as the false calls that it removes at real rates. `bench/ordinary` is that panel, and `ordinary_people.rs` runs a small part of it.

## The design

The model of [further copies](further-copies.md) gave a chance of a copy from depth and from any reads that leave. Its priors were right on average, but depth and chance signs are common, and a genome has 47,000 regions in which to meet them.
So the chance now counts only where the reads' own bases tell the same story.

- **A spliced copy** needs several fragments that skip from `GT` to `AG`, or over a kilobase with fragments leaving on both sides. Its chance must reach a half, and its stretch have at most 10 kb, or 3.5 kb if it runs out of sight. Below a half, only the skip itself is contested.
  In a pile of 40x or more, clips must show the skip. Mates of 1,000 bases and more are no sign where a hundredth of the library has them.
- **A microbe's island** needs clips that go on nowhere within 200 kb, on both sides, and is no run or microsatellite. A longer island needs more depth to speak for it. The odds for islands between skips are gone, with the weighing of flanks.
- **Wherever a dropped read lay,** no homozygote is sure. Before, a deep place could make an island "certain". `qc.tsv` counts such bases in `unsure_bases`.
- **In a cohort,** one carrier whose own reads prove a variant outweighs ten contested ones, and contested sites are no sign of a missing paralogue.

## Figures

`bench/ordinary --seed 7301 --repeats 2 --baseline`, with d638dbd3 as the baseline. The seeds played no part in tuning. Before is 460e999b. Each cell has the calls that are lost or wrong.

| Shapes | d638dbd3 gets right | Before | Now |
| --- | --- | --- | --- |
| Inserts of 850 and 1,200 | 15,381 | 3,069 | 0 |
| Large deletions | 5,920 | 827 | 0 |
| Men, and X0 | 14,855 | 363 | 0 |
| Duplications | 7,253 | 37 | 0 |
| Neighbouring structural variants, at 15x to 30x and in a cohort | 36,551 | 47 | 2, `LowQual` |
| Two replaced blocks within a kilobase | 502 | 57 | 2 |
| A deletion from `GT` to `AG` in each region | 7,610 | 14 | 0 |
| Exomes with chimeras or dark mates | 7,837 | 662 | 2 |
| Amplicons | 2,884 | 196 | 3 |
| 5x to 300x, short inserts, trisomy, gene families | 39,712 | 12 | 12, all by other filters |

The false calls are from `bench/spliced --seed 77431 --repeats 2` at 30x, against d638dbd3, with wrong genotypes counted. **The real rates are assumed, not measured:** ten copies that the reference lacks in each person, and 25,000 variants in an exome.

| Filter | True calls lost on the panel | False calls removed | For one person |
| --- | --- | --- | --- |
| Spliced copies, in genomes | 0 of 127,784, with two genomes' worth of deletions from `GT` to `AG`. On the seeds of tuning, 1 beside 180 of those | 849 from 240 copies | Under 1 lost, for 35 removed |
| In exomes | 2 of 7,837 | 4,789 from 240 copies | About 6 lost, for 200 removed |
| In amplicons | 3 of 2,884, at one of 600 deletions | Not measured | |
| Microbes' islands | 2, among 400 pairs of replaced blocks | 350 from 400 islands | A person has a few such pairs at most, so one island pays for them |
| `DepthOnly` | 2 of 64 lone deletions of 3 to 9 kb between repeats, where d638dbd3 lacks 1 of 16 | [44 in 507 dips and rises](copy-number.md#calls-that-rest-on-depth-alone), when it was added | Unknown: no real library's dips have been counted |

The column "Now" also has [the changes to fading and the mask](filters-that-cost-calls.md). With the first three points of the design alone, every record, filter and genotype of the four sets of real reads is as before. The parts of the child's reads in `bench/accuracy --seed 561204` have one error fewer.

**What it cost.** More of the artefacts pass. Of 7,200 exons with a copy, 28 have a false call, where 2 had. Of 400 microbial islands 2 do in an even library, 11 at 15x, and 27 in an uneven one, where one seed had 1 of 200 before.
With `--small`, the missing paralogues of `bench/accuracy` had 152 errors in place of 144, and HLA one more.

## Options that were tried

| Option | Outcome |
| --- | --- |
| Delete the model of spliced copies | Not needed: with the rule above it removes over thirty times what it loses |
| Only skips from `GT` to `AG` | As good on the panel, but a copy with other ends passed whole |
| Any skip, short ones too | Not kept. A person has thousands of short deletions, and exons are found without them |
| A chance of 1% beside an intron | 40 true calls lost beside 180 deletions, or about 10 a genome. At a half, none. The test of a lone intron then failed, so the skip keeps the old threshold |
| Take the usual depth from the whole sample | Not tried. A region is weighed before that is known |

## Wrong guesses

- **That one returning read is chance.** To ask for two found more islands. But in a real mother, a grown run of A became an island, and her `1/2` a sure `0/1`. Only that one read had saved it before. No simulation showed this.
- **That a cap of 10 kb ends the loss beside large deletions.** Two of a hundred had an intron's ends, and the diploid rest of their regions was shorter than that.
- **That a tenth of the reads is no sign of a copy.** The aligner may leave a short exon no more than that, so two such samples cleared a false SNP for the others.
- **That repeats at both ends are worth ten to one against a dip.** That passed shared deletions, but a third of the lone ones of 3 to 6 kb stayed filtered. They now count a hundred to one, so a dip that happens to have such ends passes.
