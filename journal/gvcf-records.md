# Records that said more than the reads

A trial of 74314151, as a consortium would use it, found records that were wrong with no warning. Each kind is below, with a test of its own in
`crates/jobs/genomics/tests/calls`. The counts are from reads that were simulated on real chromosome 20, with errors. [Phase](phasing.md) has what it all cost.

## A SNP opposite a deletion

The deleted chromosome's reads counted for the reference, so 12 alternate reads gave an `AD` of `13,12`.

| Way to write it | For | Against |
| --- | --- | --- |
| `1/1`, as bcftools does | It looks hemizygous | With the deletion's `0/1` it makes three chromosomes, and `AC` counts the SNP twice |
| A `*` allele, as GATK does | Explicit | Every sample under any deletion changes the record, and a plain SNP becomes one of several alleles, which many tools drop |
| `./1` | Claims nothing false | plink2 refuses half-calls by default |
| **`1\|0`, in the set of the deletion's `0\|1`, with `AD` `0,12`** | Two real haplotypes, and the right `AC` | A filter on allele balance drops it |

The genotype's likelihoods are as they were. Only the counts change, after the rules against strays have seen them. Reads that end a few bases
into a deletion also leave the depth there, or they would speak for the reference at another sample's SNP.

We put a SNP, two SNPs, an insertion or a deletion opposite each of 399 deletions of 1 to 250 bases. The records spelt both haplotypes at all 399, and before at 23.
At regions' borders, 4 of 299 failed: all deletions of 300 bases, whose far end lay beyond the padding of 256. It is now 384, which sends 0.4% more reads, and all 299 pass.

## Targets

Only a variant's `POS` was compared with the targets, so a deletion that entered one was lost, and the gVCF vouched for its bases. Now a variant counts if its
deleted bases or its repeat meet a target. Its position may lie in a window or a region without any, where every sample must still answer for it. So evidence is kept for the 700 bases before each target.
A deletion too long to be called leaves [doubt](doubt.md), as before.

## The mitochondrion

**Minor alleles.** A diploid test decided which columns were weighed, so an allele under about 10% left only strays, and a haploid block had a `GQ` of 99 even at 40%.
Calling it diploid, or with a share as its genotype, would have changed `GT` for every reader. So `GT` stays the commonest allele, and a *notable* one gets a record.
The bar is 2% and not 5%, because piles are thinned to 250: a true 5% would fall under 5% half of the time, and falls under 2% once in 200. A higher limit of depth there would give better shares, and was not tried.
Of 152 SNPs and indels of up to 30 bases at 5%, all had a record at 300x and at 2,000x, with no false one. Mixed reads now also bring a haploid block of X or Y down to the quality of a diploid one.

**The circle.** Reads that crossed the origin were clipped, and the clips assembled into a breakpoint, which cut 8 bases off every read. Mates across it were improper, which cast doubt on 400 bases at each end.
A second, shifted copy in the index is the usual cure, but needs a new index, and leaves each read with two places. Instead a fragment near the origin is unrolled after alignment, and cut there again (`read/circle.rs`).
For an indel [at the origin itself](bugs/calls/new-call-indel-at-the-origin.md), the caller's reference runs on round the circle too.

**`N`.** See [its page](bugs/calls/new-call-unknown-base-deleted.md).

## One record at a position

GATK's importer throws on a second record of a sample at one position. A SNP and an indel there now share one, whose alleles are the two haplotypes, by their phase.
Both sites weighed the same reads, so a genotype's `PL` is the larger of its two, and not their sum.

`--diploid-gvcf` changes only how a haploid genotype is written. Calling those sites as diploid was the other way, and would have made the gVCF disagree with the VCF.
Neither GATK nor GLnexus could be run here: both needs are from their source.

## Lengths that no read spans

A triplication passed as a duplication, and grown repeats passed with wrong lengths. An allele is now imprecise unless one read that shows it covers it, its repeat and 3 bases
on each side. In a repeat, merged mates count one by one, since they may have been merged a unit too soon. An INFO flag alone would have left those alleles among the `PASS` records,
so there is a filter too. It also takes out true duplications of over about 70 bases. Neither bcftools nor freebayes calls those. A record with a precise allele beside an imprecise one passes, with the flag.

## What other tools make of them

These three came from reading GATK 4.7 and GLnexus, and from running bio2zarr.

**Phase.** GenotypeGVCFs sorts `GT` and keeps its bar, so 15 of 50 phased genotypes in a trial would have changed chromosome. It copies `PGT` and `PID`, which records now have.
HaplotypeCaller's `PID` is the position and the alleles of a set's first variant. That may lie in another segment, which another thread writes, and the evidence keeps only its distance. So ours is the position alone, which serves as well to tell sets apart.
HaplotypeCaller phases no genotype of two alternate alleles. To drop our phase there would cost every other reader, so `PGT` repeats `GT`, whose numbers hold only in the gVCF.

**Long blocks.** GLnexus skips a record of 100,000 bases, and a 60x sample that equals the reference had blocks of 145 kb. Cutting at fixed multiples would have changed one block in every 99 kb of all files. A limit on the length changes only the long ones.

**`LAA` and `LPL`.** `vcf2zarr --local-alleles` refuses a header that declares `LPL`, and the header is written before any record is known.

| Option | Why not |
| --- | --- |
| Declare them from some number of samples on | Every panel of that many samples would still be refused |
| Always write `PL` | 50 alleles in 1,000 samples take 5 MB |
| **Write both headers, and join the file from the one that fits** | It costs one more header among the parts. `--shards` had the means already |
