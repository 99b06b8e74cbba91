# The two callers

## The problem
The built-in caller has to stay within 0.5 points of bwa + samtools + bcftools for SNPs, and 2 for
indels, at a small fraction of the aligner's time. Timed alone on a busy machine, the first reducer
takes 40 µs a read with bcftools at 30x, twice the aligner. With the built-in caller it takes 0.3.

## The design
Nothing walks every base. Depth comes from the reads' ends, and candidates from their mismatches and
gaps. Reads are weighed one by one only where a variant is plausible. There is no realignment. In its
place, a read with no gap counts for the reference only if it crosses the indel's whole repeat, and
the mismatches of reads that end at a believed indel are dropped. The second stage fits allele
frequencies to the cohort, and genotypes everyone with them.

## What was wrong at first
The first model (deb19da) was the textbook's. It was level at 30x, and failed in four ways. Figures
are for 4 dwgsim patients at 6x and QUAL 20, unless they name other data.

| Fault | Cause | Cure | Before | After | bcftools |
| --- | --- | --- | --- | --- | --- |
| SNP precision | One erring read made a carrier of another sample's private allele | A lone read counts only if two other samples show the allele well | 96.2% | 99.9% | 97.5% |
| Indel concordance | Reads that barely crossed, or whose gap an error had moved, counted as reference; Hardy-Weinberg made two reads a heterozygote | Three bases of flank; a few moved gaps are ignored; an inbreeding term of 0.2 | 93.3% | 96.3% | 96.3% |
| Extra calls in NA12878, with no cut | Eight reads of one strand at 5080; a two-base slip in 17 A's taken for a dinucleotide's | One strand's word is capped at 70 dB if the other disagrees; slips go by the repeat | 4 | 2 | 2 |
| Indel recall, 3 patients with good reads | Gaps shared the bases' ceiling of Q33, so two reads fell short of QUAL 20 | A ceiling of 40 for gaps | 68.6% | 78.0% | 73.5% |

One cure overshot. Ignoring every read with a moved gap left nothing to speak against the moved gap
itself, and extra indels at 30x rose from 2 to 15. Such reads now count once they are many. The cap on
one strand has a price too: SNPs missed at 30x rose from 3 to 11 of 6,308.

NA12878 was used in this tuning, and it is only 12 kb, so passing it proves little.

## The result
On data that the tuning never saw: `bench/accuracy --seed 4242`, at 4078ea3. Precision, recall and
genotype concordance, in percent, at QUAL 20.

| | | SNPs | Indels |
| --- | --- | --- | --- |
| 6x | bwa + samtools + bcftools | 97.80, 48.72, 95.88 | 99.74, 71.98, 95.28 |
| | built-in | 99.74, 66.69, 96.01 | 99.92, 81.42, 96.36 |
| | `--caller bcftools` | 99.97, 53.03, **93.19** | 99.83, 73.33, 96.30 |
| 30x | bwa + samtools + bcftools | 100.00, 99.32, 99.98 | 100.00, 98.99, 100.00 |
| | built-in | 99.94, 99.97, 99.98 | 99.94, 99.94, 99.94 |
| | `--caller bcftools` | 99.95, 99.41, 99.98 | 100.00, 99.69, 100.00 |
| 70x | bwa + samtools + bcftools | 100.00, 99.97, 100.00 | 99.88, 99.82, 100.00 |
| | built-in | 99.94, 100.00, 100.00 | 99.82, 99.82, 99.94 |
| | `--caller bcftools` | 99.94, 99.97, 100.00 | 99.88, 99.76, 100.00 |

A second seed, 973918 at b6625b8, is in [`bench/results`](../bench/results/accuracy.json), and says the
same. The built-in caller met every goal, and was at most 0.42 points behind (SNP concordance at 6x).
`--caller bcftools` missed that one figure again, by being 3.09 points behind.

The lead in recall at 6x is mostly the scale of QUAL. On the tuning data with no cut, SNP recall was
71.9% against 69.0%. dwgsim's errors are independent and as frequent as their qualities say, which is
just what our model assumes. On real reads bcftools' caution may pay.

We also tried a reference of 800 kb with exact and near copies of up to 5 kb, a 300-base family and
tandem repeats, at error rates of 0.1% to 2%. No figure was further behind than the goals allow. The
worst was SNP precision at 6x with no cut: 99.24% against 99.55%.

## `--caller bcftools` calls each sample alone
Calling jointly would mean saving every read until the last patient is done: at least 2.3 times the
input ([evidence.md](evidence.md)). So the first stage runs `mpileup | call` on each sample's 256 kb,
and the second only lines the samples up.

That misses one goal: concordance at 6x is 2.7 points behind the joint pipeline's, though precision
and recall are ahead. The cause is bcftools' own prior for a lone sample, which takes two or three
reads of one allele for `1/1`. Run on each of the pipeline's BAM files alone, it scores 100.00, 52.98
and 93.18, as we do. Saving mpileup's likelihoods and running `bcftools call` in the second stage
should close the gap, and is not built.

htslib finds a FASTA file's index by its name, so memfds alone will not do. At first a folder in
`/dev/shm` held two links to them, and `kill -9` left it behind. Now two links in the host's folder
of shared files lead to `/proc/self/fd/8` and `9`, where each bcftools has its own two files. The
price is a few look-ups on shared storage for each region.
