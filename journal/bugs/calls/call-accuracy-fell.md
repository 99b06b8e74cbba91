# Accuracy fell between 0.1.0 and 0.2.0

**Showed.** Over the guide's three seeds of `bench/accuracy`, `het10` had 717 errors for 645, and `cohort` 16 false sites for about 10. One seed of `structural` was said to have 51 errors for 40.

**Found by.** The benchmark, before 0.2.0 was released.

**Cause.** By bisection, 8311dbed, which halved the aligner's time. 512fc81d had more than mended `het10` before the release, but the guide kept the older figure.

| Build | `het10` | False sites | `structural` |
| --- | --- | --- | --- |
| 0.1.0 | 645 | 10 | 32 |
| 10753f87 | 645 | 10 | 31 |
| 8311dbed, its child | 696 | 16 | 30 |
| a831ecd5 | 717 | 16 | 31 |
| 512fc81d, and 0.2.0 | 588 | 16 | 28 |
| Now | 607 | 10 | 30 |

Six of the false sites lay within 20 bases. Only half of the people showed them, so they looked like true variants.

**Fix.** With [this version's aligning](../../order-of-reads.md), which is the same for every sample, more people show those six, and they are filtered.
Six fresh seeds, 11 to 16, then had 69 false sites, for 55 in 0.1.0 and 68 in 0.2.0. Several fell just short of the `ExcessHet` at which a raised depth condemns a site. With that at 100 for 150 they have 61, and no more true sites are lost.
The rest of the excess is mostly in one tandem repeat of the paralogue.

`structural` has 47, 40 and 46 errors over those nine seeds, in 0.1.0, in 0.2.0 and now. The seed with 51 was not recorded, and we did not find one.
The other differences from 0.2.0 are as large as [another draw among the aligner's ties](../../order-of-reads.md#the-lottery-of-ties) gives, and go both ways. The real reads of HG002 and NA12878 have the same errors.

**Test.** `bench/accuracy --baseline`, which CI does not run.

**Cost.** A site with a raised depth, at which 35 to 50 people are all heterozygous, is now filtered.
