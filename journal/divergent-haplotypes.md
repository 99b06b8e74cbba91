# Divergent haplotypes

**The problem.** A review of 40ce9da found that it dismissed 1,633 of 40,006 reads where one haplotype was 10% from the
reference, and made twice freebayes's errors there. HLA has such haplotypes, so this is no corner case.

All figures are errors in SNPs and indels together, from `bench/accuracy`. Seeds 77001 to 77004 were for tuning.

## What each part earns

Each row switches one part off, and sums seeds 77001 to 77003. The build was just before 2aaae9f.

| | 5% | 10% | Both at 10% | HLA | *H. pylori* | Beside structural variants |
| --- | --- | --- | --- | --- | --- | --- |
| 40ce9da | 49 | 7,603 | 854 | 3,930 | 12,570 | 44 |
| **All parts** | 14 | 783 | 157 | 1,592 | 9,420 | 7 |
| No guessed seeds | 14 | 1,485 | 224 | 1,584 | 9,606 | 6 |
| No guessed transitions | 14 | 1,087 | 181 | 1,619 | 9,520 | 7 |
| No discount in families | 14 | 735 | 153 | 1,777 | 9,412 | 56 |
| No assembly of misfits | 21 | 832 | 316 | 1,658 | 9,614 | 7 |
| Only the gaps behind clips start windows | 14 | 1,006 | 290 | 1,726 | 9,950 | 7 |
| Every event as unlikely as the first | 22 | 1,531 | 182 | 1,622 | 9,961 | 7 |
| Crowded windows are not cut | 14 | 830 | 119 | 1,684 | 9,592 | 7 |
| Any SNP may be a strand's artefact | 21 | 813 | 157 | 1,574 | 9,449 | 7 |
| No breakpoints | 14 | 789 | 157 | 1,719 | 9,512 | 61 |

- **Guessed seeds** (`fast/seeds.rs`). One changed base in a window of 32 may change its minimizer, though a 21-mer there is
  intact. So a pair that fits poorly also looks up its other k-mers with low hashes, and then those one transition away.
- **The discount.** A read that is far from several copies of a repeat probably comes from a copy that the reference lacks.
  Its mapping quality is cut. That loses a little at 10%, and keeps inserted repeats from making false calls.
- **Assembly** (`haplotype/divergence.rs`, `pileup/windows.rs`). No one read spells a divergent window, and where the haplotype
  is furthest all its reads are clipped. Every event that the clips assemble into starts a window.
- **The prior.** After three events in a window, each further one is up to 100 times likelier than usual.
- **Breakpoints** (`haplotype/breakpoint.rs`). A caller that is ready for ten events in a window also spells the far side of an
  inversion as ten events: one seed had 52 errors, against 22 before and the rivals' 5. Clips that assemble into sequence
  unlike the reference's are now cut off.

Two wrong guesses. We blamed those false clusters on the assembly's loose anchors, but stricter anchors left all 52, and so
did no such assembly at all. And letting a contig rejoin the reference at any base, not only at every twentieth, changed
the errors at 10% from 1,042 to 1,054.

## minibwa's index does not earn its place here

| Tuning seeds | 5% | 10% | Both at 10% | HLA | *H. pylori* | Duplications |
| --- | --- | --- | --- | --- | --- | --- |
| The default index | 14 | 783 | 157 | 1,592 | 9,420 | 2,041 |
| `--no-minibwa`, 45% smaller | 14 | 779 | 157 | 1,602 | 9,441 | 2,041 |
| `--no-fast-path`: minibwa aligns everything | 14 | 727 | 172 | 1,690 | 9,395 | 2,096 |

So it became optional. It is still the default, since it serves reads under 50 and over 256 bases, and ALT contigs.

## The result

[The guide](../docs/caller.md#hard-regions) has the rivals, on three seeds that were not used in tuning. The raw figures are in
`bench/results/accuracy*.json`.

| Those seeds | 5% | 10% | Both at 10% | HLA | *H. pylori* | Beside structural variants |
| --- | --- | --- | --- | --- | --- | --- |
| 40ce9da | 65 | 6,745 | 1,368 | 3,487 | 12,199 | 48 |
| **Now** | 24 | 631 | 290 | 1,494 | 9,132 | 32 |
| With `--no-minibwa` | 24 | 638 | 313 | 1,500 | 9,122 | 32 |
| The better rival | 6 | 1,815 | 909 | 3,155 | 10,750 | 17 |

On the six ordinary sets of seed 561204, 40ce9da makes 123 errors and this version 124. The calibration of its qualities is the same.

A campaign of 50 copies of HG002's real reads takes 1.16 times 40ce9da's CPU time (4.23 s against 3.65), and one of NA12878's
0.96 times (6.30 against 6.53), or 1.05 times its user time. Those are medians of five alternating runs on a busy machine, where
single runs took 3.3 to 5.0 s and 5.2 to 7.4 s. They include all other changes since then.

## Two goals are missed

- **At 5%, freebayes is better:** 6 errors against our 24, in 27,984 variants. Fourteen of ours lie in 200 bases of one seed, where
  the depth falls to half. Three are SNPs in a run of 29 As. An insertion is taken for the likelier spelling, and is then not called either.
  Some errors are the scorer's: in a long cluster of heterozygotes it does not see that two spellings are one haplotype.
- **Beside structural variants,** we make 32 errors against 17. The seeds give 15 against 1, 8 against 7, and 9 against 9. Twelve
  of the 15 are one cluster, which is spelt like a divergent stretch and has a `QUAL` of 85. The rivals may choose
  a high cut-off for this set alone, and we have one for all.
