# The built-in caller

## The problem
The first caller (1202b75) took the aligner's gaps at their word, with one fixed curve for slips. On
reads from our own simulator and from dwgsim it was level with bcftools. Both scatter variants at
random, and real indels lie mostly in tandem repeats. On real variants in real sequence it made up to
four times the indel errors of the better of bcftools and freebayes.

The goal was half the better rival's indel errors and no more SNP errors. The aligner had meanwhile
become some twenty times cheaper, so the caller had a budget of a few nanoseconds a base.

## The design
[The guide](../docs/caller.md) outlines it, and [the last section](#in-detail) has its rules. Three choices matter.

**No read is aligned by dynamic programming.** The usual way is a pair HMM for each read and haplotype,
which fills thousands of cells each time. But any gap that a read has can be made a haplotype of its
own. Then a read need only be laid on each haplotype without gaps, at two or three offsets, which is a
vector comparison. Slips become a chance of passing from one haplotype to another, worked out once a
window. That also makes the rate depend on the length of the sample's allele, and not the reference's.
We did not build the pair HMM, so we do not know what it would gain on real reads.

**Assembly grows a contig by votes, with no graph of k-mers.** A graph needs a k longer than the repeat,
and so several tries. Here the reads with the longest overlaps count most, which comes to the same.

**Each region learns its own error rates.** The answer may not depend on how key ranges are cut, so a
reducer can learn only from one key. We considered three other ways, and built none:

| Way | Why not |
| --- | --- |
| Learn in each map task | Without a pile, a slip cannot be told from a variant, and a third of long repeats vary |
| Learn first, and shuffle the reads again | Every read would go through storage |
| A stage between the two, keyed by sample | All evidence is saved twice, with one more barrier. It is the way to get one model for a sample |

So regions grew from 4 kb, and only as far as was needed. Indel errors on the tuning sets, midway
through the work:

| Region | 30x | stutter | short inserts | HG002, stutter |
| --- | --- | --- | --- | --- |
| 16 kb | 5 | 26 | 38 | 6 |
| **64 kb** | 5 | 24 | 31 | 6 |
| 256 kb | 5 | 29 | 30 | 4 |

The rates that 64 kb give, as geometric means over regions, beside those that the simulator used:

| Run of one base | 8 | 10 | 12 | 15 | 20 |
| --- | --- | --- | --- | --- | --- |
| Simulated | 0.6% | 2.4% | 5.4% | 12% | 25% |
| Learnt at 30x | 0.5% | 2.1% | 5.2% | 10% | 25% |
| Learnt at 6x | 0.6% | 1.9% | 4.4% | 8.5% | 21% |
| Learnt at 30x, when nothing slips | 0.005% | 0.006% | 0.01% | 0.02% | 0.09% |
| Learnt from the two real sets | 0.2% | 0.5% | 1.0% | 1.9% | 6.6% |

## What each part is worth
SNP and indel errors on the tuning sets, which lie between 2 and 17 Mb of chromosome 20. Each has 4 Mb
with about 5,000 SNPs and 900 indels. The two sets of a kind are added up. The second with stutter has
10% duplicates, and the second with short inserts a wider spread. Real reads are both sets together.
The rows were measured at 225f0e0, with a switch patched in for each part.

| | 30x | stutter | short inserts | real reads |
| --- | --- | --- | --- | --- |
| The better rival of each set | 14, 30 | 28, 257 | 146, 164 | 2, 8 |
| 1202b75, all records | 25, 120 | 39, 279 | 212, 540 | |
| **All parts** | **1, 6** | **2, 35** | **86, 27** | **2, 2** |
| Slips at a fixed middling rate | 1, 10 | 2, 71 | 86, 64 | 2, 2 |
| Base qualities as reported, up to 35 | 4, 6 | 4, 35 | 102, 27 | 2, 2 |
| Mates not merged, but cut | 1, 6 | 2, 35 | 104, 38 | 2, 2 |
| No search for the gap that a misfitting read needs | 1, 5 | 2, 36 | 86, 39 | 2, 2 |
| No neighbours of the best pair | 2, 9 | 2, 37 | 86, 29 | 2, 2 |
| No assembly | 1, 6 | 2, 35 | 86, 28 | 2, 2 |
| No allowance for strand artefacts | 1, 6 | 1, 35 | 86, 27 | 6, 2 |

Assembly hardly shows, because Genome in a Bottle has few indels that the aligner cannot open. It finds
an insertion of 111 bases and a deletion of 300 with reads of 100 in `tests/calls/haplotypes.rs`.

## Wrong guesses
- **QUAL 20 as the bar for PASS.** Once QUAL is calibrated, a call at 10 is right nine times in ten,
  and dropping it is an error. With short inserts, the bar cost 107 SNP errors against 57 at QUAL 6.
- **A prior that each sample fits to itself.** The cohort's frequencies included the sample being
  genotyped, which needed two ad hoc rules about lone reads. Leaving the sample out needs neither.
  One of the rules was that nobody gets an allele without a read of it. At 3x that cost 0.7 points of
  concordance, so now a sample with one read of a rare reference allele may be `0/1`, with a low GQ.
- **Each class of repeat drawn towards twice the rate of the one before.** In a sample without slips
  the rates still doubled from class to class, and hid second alleles: 67 indel errors with short
  inserts, against 45 with one curve fitted to all classes.
- **Narrow windows.** With 14 bases of margin, a deletion of 18 could not be told from an insertion of
  8, and the likelier prior won. A window now reaches as far again as its gap is long, and over any
  repeat that it touches.
- **Cheap gap extension.** At 1 dB a base, four neighbouring SNPs came out as an insertion and a
  deletion. On reads that differ from the reference at 4% of bases, 3 dB cut the errors from 159 to 100.
- **A matching base is as good as its read's mean.** The mean of Phred scores flatters: a few bases of
  Q16 make most errors. Two such errors turned a `1/1` into a `0/1`. They now get the rate that was observed.
- **One cap for all strand artefacts.** The real sets' false SNPs follow runs of one base, on one
  strand, with poor qualities. A fixed cap of 70 dB let them through at QUAL 6 to 9 and lost true SNPs
  elsewhere. The cap now grows with the quality of the bases.
- **That the fitted rates are exact.** At 6x a region sees few slips, and one fit in ten was three
  times too low. Of 132 indel records with a QUAL from 10 to 30, 23 were then false where 3 were
  foretold. Allowing widely for that everywhere cost 22 errors at 30x, so the allowance now shrinks
  as slips are seen. With two lesser changes, that left 11 false of 122.
- **That every allele of one sample is likely in the next.** On dwgsim's four patients at 6x, whose
  variants are all private, leaving the sample out cut SNP precision to 96.7%, against bcftools' 97.7%.
  Discounting 0.7 copies of each allele gives 97.5%, and costs the real cohort nothing. The old rule
  about lone reads gave 99.7% there, but is wrong for relatives.
- **That mending insertions does not matter.** A first try changed one error in the tuning sets, and
  was left out. Then in 1,000 samples with 31 lengths of one repeat, a carrier of the longest was `0/0`
  there. The one read that had its insertion also had an error, so it got a record of its own. The best
  haplotypes are now spelt again by the vote of their reads.

The priors for indels were first guessed, then compared with how often HG001 and HG002 differ from the
reference at repeats of each length. The guess was 5 dB too low for short repeats, and was corrected.
So two constants there have seen the truth that we are scored on, summed over some 70,000 repeats.

## The result
On 17 to 25 Mb, which the tuning never used, with a new seed (123007):

| Errors in SNPs, and in indels | Of | logstep | bwa + bcftools | bwa + freebayes |
| --- | --- | --- | --- | --- |
| 30x | 9,345 and 1,413 | **3 and 0** | 24 and 68 | 15 and 57 |
| 30x with PCR stutter | 9,345 and 1,413 | **1 and 22** | 31 and 205 | 17 and 246 |
| 30x with 150-base inserts | 9,345 and 1,413 | **58 and 13** | 97 and 127 | 90 and 103 |
| 300x | 1,380 and 232 | **0 and 0** | 1 and 2 | 3 and 1 |
| Real reads: HG002, 31x | 204 and 31 | **0 and 0** | 1 and 4 | 0 and 0 |
| Real reads: NA12878, 52x | 165 and 32 | **2 and 2** | 2 and 8 | 3 and 11 |

Every goal is met. A first run there, before the last few changes, met them too, with 0, 35, 21 and 0
indel errors. The guide has the strata and the calibration. That of indels is only fair: at 6x with
stutter, a QUAL from 15 to 30 is wrong about six times as often as it says.

## What it does not do
- No whole genome has been scored. Real reads here are 200 kb that an earlier alignment had chosen, so
  none comes from a paralogue elsewhere. The real sets were also looked at while tuning.
- Reads that do not align are dropped, even if their mates do. That limits an insertion to somewhat
  more than a read's length. Their absence now [lowers the confidence](doubt.md) in the reference.
- Errors are taken to be independent, apart from strand artefacts and a spread of slip rates.

## In detail

### Reads

- Of duplicates, one with the best qualities stays.
- Merging overlapping mates removes any adapter. Only a read without a mate is searched for the known ones.
- **A read whose mate is unmapped or misplaced** has its mapping quality cut to 15. That is not done
  in a lane where most pairs are so, as with mate-pair libraries or a failed second read.
- **Piles deeper than 250** are thinned at random to about that, in the same way on every run. A read that runs from
  such a pile into a shallow stretch is kept for that stretch. Whatever compares depths goes by those before thinning.
- Where a region has few reads, as in a small panel, its rates stay near those of a library with mild stutter, and qualities above 35 count as 35.

### Likelihoods

Around gaps, piles of soft clips and clusters of mismatches, the caller does not trust the alignments:

1. It gathers candidate haplotypes: those that the reads spell, those that their clips assemble into,
   and those one change away from the best. If several reads fit none, as on a divergent haplotype, those are assembled too.
2. It weighs every read against every pair of them, allowing for slips.
3. Each site's genotypes get the likelihood of the best pair that has them. So two ways of writing one
   change compete, and are not both called.

[Foreign reads and fading strands](reads-that-mislead.md) are dealt with first.
A SNP that one strand shows and the other contradicts is believed less, the poorer its bases are.
Where mates overlap and agree, the strand of the first counts.
An allele with under about 15% of the reads is taken for reads from elsewhere. So is the reference's with under 22% of a pile of 250, or 12% of one of 40.
So a mosaic variant is not called, nor is one whose amplicon has mostly dropped out. Where such reads would otherwise have made a heterozygote, `0/0` has
a GQ of 10 at most in the gVCF. An allele just above that share may fail `LowQD`.
Shares do not count for gaps of 40 bases or more, under such a deletion, or in a repeat that most reads do not cross.

Where clipped reads assemble into sequence that the reference nearby does not resemble, that is the edge of
a structural variant. They are cut off 8 bases before it, so that it is not spelt as a cluster of small
variants. If the far side is a similar repeat, such a cluster may still be called.

No read crosses both copies of a long tandem duplication, so only the number of reads tells one
duplicated chromosome from two. GQ is then low, and a doubtful call leans towards `1/1`: at 30x, one
heterozygote in six of 100 to 250 bases is called so, and one homozygote in a hundred is called `0/1`.
At 300x about one heterozygote in a hundred is wrong, and fewer homozygotes. Such a record is filtered as `Imprecise`, as is any
whose length no read spans. A SNP within a duplication has a record of its own, without phase, unless reads span both copies. It may be in
either copy, or on the other chromosome.

Where a chromosome is far from the reference, as in HLA, its reads may be lost. So where many reads are
clipped, have many mismatches, have lost their mates or fit another place as well, and in any dip in depth
beside those, the reads count for at most 10 decibels for `0/0` against a heterozygote, and 20 for another
homozygote. Such a gVCF block has a GQ of 10. In the cohort's GQ, the allele's rarity adds to that.

Every sample can answer for an allele that only others have. If it has no sign of the allele, the reads
that cross the whole repeat count against it, and no others. A sample none of whose reads cross is `./.`.

A thread needs about 2 MB for this at any depth, and more only if the reads are very noisy. That is within a job's share of `--memory` if
there are 16 MiB for each thread. The size is fixed, so that `--memory` cannot change a call.

### Records

- `DP` and `AD` count reads over `POS`, so a long indel has its true share. Within a sample's deletion they count only the other chromosome's.
- `FS` scales more than 200 reads down to that, as GATK does. `ExcessHet` takes two diploid samples, and `GQ` stops at 99.
- To lack an `N` of the reference, as everyone does at chrM:3107, is no variant.

### Indels and scores

From `bench/accuracy --data DIR --seed 561204`, with 0.1.0.

| Indel errors, ours against the better rival's | Of | 30x | stutter | short inserts |
| --- | --- | --- | --- | --- |
| Plain | 615 | 0 : 20 | 0 : 44 | 6 : 44 |
| Homopolymer of 7-11 | 210 | 0 : 0 | 0 : 6 | 0 : 6 |
| Homopolymer of 12+ | 271 | 0 : 0 | 26 : 91 | 1 : 12 |
| Tandem repeat | 317 | 0 : 21 | 19 : 66 | 4 : 32 |
| Over 15 bases | 26 | 0 : 3 | 0 : 7 | 0 : 2 |
| Near another | 291 | 0 : 22 | 21 : 35 | 4 : 63 |

On 25 real people at 2x to 4x, 72.2% of non-reference genotypes agree with GotCloud's, counting a missing
one as the reference. With `--caller bcftools` it is 71.6%, and with bwa and joint bcftools 71.9%.

This is how often each `QUAL` and `GQ` is wrong, for four simulated people at 6x with stutter, where
doubtful calls are common. Below 30, SNPs err up to about three times as often as their scores say. Indels
are as good below 15, and above that err up to about nine times as often. The top scores seldom err, but more than they say.

| Wrong (and foretold) | 0-4 | 5-9 | 10-14 | 15-19 | 20-29 | 30 up |
| --- | --- | --- | --- | --- | --- | --- |
| GQ, SNP carriers | 44% (43%) | 23% (22%) | 9.2% (6.9%) | 3.2% (2.2%) | 0.74% (0.43%) | 0.11% (0.012%) |
| GQ, SNP non-carriers | 53% (43%) | 24% (21%) | 9.1% (6.7%) | 3.5% (2%) | 1.1% (0.43%) | 0.22% (0.051%) |
| GQ, indel carriers | 48% (45%) | 29% (22%) | 13% (6.8%) | 5.8% (2.1%) | 1% (0.44%) | 0.3% (0.01%) |
| GQ, indel non-carriers | 44% (45%) | 22% (21%) | 10% (6.7%) | 4.5% (2.1%) | 1% (0.47%) | 0.72% (0.072%) |
| QUAL, SNPs | 45% (59%) | 20% (21%) | 9.3% (6.5%) | 1.1% (1.9%) | 0.69% (0.39%) | 0.1% (0.0039%) |
| QUAL, indels | 63% (54%) | 50% (22%) | 23% (6.7%) | 19% (2.2%) | 1.6% (0.48%) | 0.31% (0%) |

Calling took 2.0 to 2.8 ns of CPU time a base, and aligning 6.5 to 16.2, on a busy machine.
