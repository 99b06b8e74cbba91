# Sample QC

## The problem
A 5% contamination broke 7 of 204 genotypes, and nothing said so. Nor did anything notice a wrong sex, or one
person sequenced twice. The figures must be the serial run's to the byte, and no process may hold all genotypes.

## Where the sums are made
All are integers, so the order of adding cannot matter. The first plan was a third stage keyed by sample. But
only the last stage can write files, so the VCF and every CRAM would have crossed one more shuffle. Instead:

- What a sample's own evidence tells (depth, sex, fingerprint) is summed in the first stage, and travels with its key.
- What takes the cohort (Ts/Tv, contamination) is summed by each reducer, and rides in its part's note: about 30
  bytes a sample. Notes are [merged as they are collected](output-at-size.md). For 1,000 samples and 8,000 nodes the
  process that completes the output reads 240 MB of them. The fingerprints would have been ten times that.

## One person twice
Comparing genotypes takes N^2 sums over all sites. KING's kinship needs only the squared distance between two
people and their counts of heterozygous sites, and a count sketch of 256 numbers keeps distances to within a
tenth. It needs no allele frequencies, so it works for two samples. Centring on the cohort's frequencies, as a
relationship matrix does, would leave nothing of two samples that are one person.

## Contamination
The likelihood is VerifyBamID's, with the cohort's frequencies for the population's. Summing its slope at nine
fixed shares needs no logarithms and no second pass. The estimate is where the slope crosses 0.

The first version gave 5.5% and 4.4% on our own test, and looked done. Other populations showed two faults. Each
cohort has 12 samples over 500 kb at 30x, and each cell is the range over three seeds, for a true 5%.

| | `logstep simulate` | dwgsim, from a member | dwgsim, from an outsider |
| --- | --- | --- | --- |
| At first (f585709) | 5.2 to 6.0 | 5.7 to 5.9 | **3.0 to 3.8** |
| Without alleles that just one other sample has | 5.2 to 6.0 | 6.0 to 6.3 | 4.8 to 5.4 |
| And with the sample left out of the frequencies, on a finer grid (c35540b) | 4.7 to 5.4 | 5.5 to 5.8 | 4.4 to 5.1 |

dwgsim's people share no variants, so an outsider never has what the cohort's frequencies say that he should.
Real cohorts are full of such private alleles. Clean samples were at most 0.12% throughout.

`bench/cohort quality` puts real variants in ART's reads. Its figures, on a seed that nothing was tuned on, are in
[`bench/results`](../bench/results/cohort.json).

On real reads there is only a small trial, made with the first version: HG002 over 100 kb with 5.0% of NA12878.
It gave 7.2% alone, and 8.2% beside both people's clean samples, which gave 0. So few SNPs and samples give only a
rough figure. No real contaminated genome has been tried.

## Sex
X is compared with the autosomes only where there are reads, so that exomes and slices work. That overstates a
low depth, and so would hide a man's halving. It is corrected as for reads that fall at random. In a woman, the few
reads that land on Y pile up, and look deep by this measure. So Y was at first not used, and XXY passed for XX.

Y now counts as present with 0.6 copies by its mean depth, and over a third of the autosomes' breadth. It counts as absent under 0.2 of either, but only if the
autosomes are covered as chance would have it: a panel without `--targets` may have nothing on Y. These bounds are reasoned, and were tried on simulated reads only.
XYY is not named, since repeats that the reference has collapsed make a real Y's mean depth too high to count by.

## In detail

- `inferred_sex` needs a depth of 0.5, and some reads on both X and the autosomes.
- `same_person_as` needs 20 to 120 heterozygous SNPs in each sample, more in a larger cohort. Identical twins get it too.
- `mostly_filtered` takes at least five filtered calls.
- An outlier is over five robust standard deviations from the median, and also a third away from it, or 0.1 for a fraction. Ratios of SNPs count only if the typical sample has 1,000 variants.
  It is marked in the report, and is the only warning that is not printed on stderr.
