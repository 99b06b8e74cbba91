# What fading, satellite and the mask cost ordinary people

**The problem.** Each of these was tuned on its artefact, and an independent test found ordinary people who lost calls to it.
The rule is now that a filter may lose at most a tenth as many true calls as it removes false ones, beyond what d638dbd3 lost.

"Before" is 460e999b. The panel is `bench/ordinary`, with seed 7 and genomes of 2 Mb. The real reads are those of `bench/accuracy`, with seed 561204.

| Filter | True calls lost that d638dbd3 passes | False calls removed |
| --- | --- | --- |
| Fading | None on the panel. With every SNP beside a run of its base: 0, 1 or 2, and 0 of about 1,900 at 8x, 15x and 30x | 3 in 100 kb of a real HG002, and 1 or 2 in 300 kb of another at 45x |
| Satellite | None on the panel, and none of 207 in a row of genes and between arrays | 646 of 832, in two made-up arrays of 200 kb that the person has in another order |
| The mask | None on the panel | 3,658 of 3,759, among real paralogues that the reference lacks. It takes 192 true calls there |

All three stay. None makes a sure genotype of reads that it has set aside: an array is `./.`, a masked record fails, and a faded window is weighed by all its other bases.

## Fading

The trial ignores one strand's echoes, after which that strand can show only the reference. So the other strand is now asked alone too. `R` is the odds against fading, at most 60 dB.

| The other strand must deny the haplotype | The tests' faded reads | Lost at 15x, of 1,888 beside runs | Real reads |
| --- | --- | --- | --- |
| No condition, as before | No false call | 8 | |
| By 0.4 `R` in likelihood | 4 false calls at 24x | | A faded insertion of 17 bases passed |
| By 0.9 `R` with the priors | 2 false calls at 24x | 6 | One more false SNP in the child at 13x |
| By 0.8 `R` | None | 7 | |
| **By 0.75 `R`** | None | | No figure is worse |
| By 0.7 `R` | None | 8 | No figure is worse |
| The filter deleted | | 6 | 13 Mendelian errors at 25x, for 10 |

The wrong guess was that likelihoods would do. A faded read spells several variants at once, and their priors are most of the case against it. In every form the likelihoods must point the same way, or the priors alone would condemn an amplicon that is read in one direction.

## Satellite

Close seeds say only that there are copies. What makes satellite unlike a row of genes is its short unit, so 64 bases at each probe must recur within 360, with up to 29 mismatches.
That holds of 172 of 182 probes in real alpha satellite of chromosomes 20 and X, and of 44 of 780 in ordinary sequence. The map of twelve made-up arrays, alpha and simple, is the same to the base.

## Missing paralogues

A baseline for each chromosome was suggested. But the baseline is local already, and that would not help a duplication. So three copies are told from a paralogue by their few heterozygotes.

| Filtered on the panel | d638dbd3 | Before | Now |
| --- | --- | --- | --- |
| A trio with a trisomy, of 5,194 | 489 | 448 | 0 |
| Duplications, of 2,536 | 171 | 148 | 0 |
| Errors among missing paralogues | | 476 | 485 |

A limit of two heterozygotes a kilobase in place of three gave 485 too. The acquittal by a normal carrier costs nothing: the 60 people who share a paralogue still have one false site, and miss 19 true ones.
It hears only a block's 16 witnesses, so in a larger cohort a relative who is none cannot acquit a site.

## Strays

Two changes were built against [a neighbour's false SNP](bugs/calls/neighbours-snp-becomes-a-false-one.md): a cap of 9 dB on strays, and no strays at all of a SNP that the haplotypes have refuted.

| | False carriers at 300 repeats | Sure ones | Mendelian errors at 7x, 13x and 25x | Their sum over six seeds |
| --- | --- | --- | --- | --- |
| Before | | 26 | 209, 33, 10 | 1,573 |
| **The cap** | 27 | 0 | 207, 33, 10 | 1,559 |
| Both | 0 | 0 | 207, 34, 10 | 1,564 |

Both together are the better fix, and the 34th error is a right genotype: the mother loses a false SNP that her child keeps. Asking for a refutation by 30 to 60 dB did not avoid it.
But no figure on real reads may rise, so only the cap is in, and [the rest is open](bugs/open/neighbours-snp-leaves-an-unsure-carrier.md).
Single cells still move by one either way on other seeds.

## Older faults, tried again

- **`QUAL` at 6x is mended,** [but for the weakest indels](bugs/calls/qual-too-hopeful.md).
- **Mismapped reads as heterozygotes.** Allowing a homozygote 5% of strays in place of 1.5% passes [the test that is expected to fail](bugs/calls/new-call-strays-pass-at-300x.md), and 3% does not.
  In the hard sets at 30x it removed 19 false calls and lost 17 true ones, far over the rule's tenth. It was not kept.
- **Hot spots with strays** have [the very reads of many copies](bugs/calls/new-call-hot-spot-with-strays-masked.md), so nothing more was tried.
- **Long triplications and repeats** were not tried again. Their wrong lengths fail `Imprecise`.
