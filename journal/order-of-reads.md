# The order of the reads

**The problem.** The same reads gave other calls in another order, in other lanes or from a BAM file, so [`--reuse` could differ from a run from scratch](bugs/calls/call-order-of-reads.md).
The same cause [filtered long amplicons](bugs/calls/call-long-inserts-improper.md). Now a map task learns nothing from its reads, and a reducer sees them in an order of their contents.

| What depended on the order | Now | Options that lost |
| --- | --- | --- |
| The insert size, from a task's first 256 pairs | One loose model: 400 ± 250, up to 1,500 | An estimate over all of a library's reads takes a pass before the first, and still fails a panel's few long amplicons |
| A shorter search, if a tenth of those had no place | Always the full search | |
| Trust in improper pairs, if most of a task's were so | The reducer judges by the median window of its region | The region's mean would let one hot spot of strays decide |
| Ties in the aligner, by the read's name | By its bases | Stripping known suffixes would miss reads that an archive has renamed |
| The copy that stands for its duplicates, and the tickets of thinning | By a rank that mates share, and then by a hash of the packed read | 40 bits of a hash in the shuffle's order would add five bytes to a read's eleven |

The rank has five bits of a hash, so both mates of one copy win together 31 times in 32 or more. The reducer sorts the reads that still tie, in up to 4 MiB.
**That bound is what is left of the dependence.** It takes about a million different reads at one start to pass it, and those are then thinned to 250 in an order that is only partly sorted.
`mpileup` picks between overlapping mates by their name, so it gets a hash of the pair's bases instead. Under `--keep-duplicates` two pairs may share that, so there it gets the real name, and its figures may change if reads are renamed.

## Does the insert size matter?

Hardly. On seed 561204 of `bench/accuracy`, models of 400 ± 250, 350 ± 150 and 300 ± 200 gave the same errors in `short`, `het10`, `hom10`, `hla`, `duplications`, `paralogues` and `structural`. So did a bound of 1,000.
With ties still broken by name, four of them had just 0.2.0's errors, `structural` had one more, and `hla` had 399 for 398.

## The lottery of ties

Breaking ties by bases seemed to cost accuracy in four sets at once. It is only another draw. These are the errors with four salts in the hash of the name:

| | 0.2.0 | Salted names | By bases |
| --- | --- | --- | --- |
| `short` | 76 | 76, 76, 76, 76 | 79, and 75 to 77 with salts |
| `hom10` | 70 | 76, 69, 78, 77 | 76 |
| `duplications` | 460 | 462, 461, 458, 466 | 466 |
| `het10`, seed 294466 | 172 | 172, 189, 172, 172 | 189, and 169 to 189 with salts |

## Costs

CPU seconds of whole jobs on 1.6 million reads, three runs each on a shared machine. They include the other fixes of this caller version.

| | 0.2.0 | Now |
| --- | --- | --- |
| 30x | 3.66 to 3.70 | 3.88 to 4.01 |
| With `--cram` | 5.90 to 6.03 | 5.74 to 6.02 |
| 150-base inserts | 5.06 to 5.26 | 5.03 to 5.60 |
| With `--cram` | 7.53 to 8.17 | 8.49 to 8.80 |

The shuffle grew by 8%, or by 1% with `--cram`. Samples with many foreign reads, such as saliva, lose the shorter search. That had been put at a fifth of their CPU time or more, and was not measured again.
