# Other callers' gVCFs

## The problem

A consortium with a history has gVCFs, and often no longer has the reads at hand. logstep took only reads, so a trial as such a user found it fit for a pilot alone.
The usual ways to join gVCFs are slow, and most must start again for each batch. Evidence already solves both, so the aim was to turn a gVCF into evidence, and change nothing after that.

## What evidence had to learn

| Option | Verdict |
| --- | --- |
| Take the likelihoods, and let the cohort's model call anew, as GenotypeGVCFs does | Not built. DeepVariant passes heterozygotes such as `PL=14,0,25`, which cost more than that in any large cohort. A user who has validated a caller wants its genotypes |
| A third model, for whole cohorts of gVCFs | It cannot serve a cohort that also has reads |
| **A site carries a *stated* genotype, which overrules the model** | Chosen. The model still sees those likelihoods, so a shallow sample of reads gains from the others' alleles. Where only gVCFs speak it does not run |

Evidence infers the quality of a reference call from its depth, and a block has a quality of its own. So a stated window has *bands* of depth and `GQ` in place of depths and mismatches.
A block's own `PL` is dropped: the last stage works on classes of equal samples, and two more free numbers would give nearly each sample its own.

The format's number stays 4. A stated window begins with a count of levels that no other can have, so every earlier file decodes as it did. A tail, as earlier additions have, would not do, because the first pass over a block decodes only each window's head.
The caller's name takes the place of the build's digest, so imported evidence needs no `--mix-callers` after an upgrade.

## Alleles

Evidence has SNPs and simple indels. To add multi-base alleles would have split the cohort by spelling: one caller writes `TCAT>GCAA` where another writes two SNPs. So each allele is taken apart, into the SNPs and the one gap that need the fewest changes.
The gap moves left, but never past a SNP of its own allele, since that would be another haplotype. A seeded test rebuilds 5,000 random haplotypes from their parts. [The caller's own spelling](gvcf-meaning.md) has since replaced that rule.

`*` counts as the reference's allele. The VCF's `./1` would be more exact, but a genotype of evidence has two alleles or none, and `1/1` would double the allele's count.

Where records overlap, the less sure one counts, whatever their order. Contigs may come in any order, because only the windows that two contigs share wait for the file's end.

## The parser

Nearly all lines are blocks, so the time of a line is the time of the job. These are of 2.3 million lines of our own gVCFs, on one core of a busy machine.

| | Nanoseconds a line |
| --- | ---: |
| noodles-vcf 0.98, from memory, only splitting the line | 275 |
| The same, also reading `END`, `GT`, `GQ` and `MIN_DP` | 1,430 |
| The whole job with our parser, inflating and all later stages included | 1,140 for a whole genome, and 1,200 for 1,000 small files |

So the library alone would have taken longer than the whole job does. It also reads a line of any length into memory. Ours is 200 lines.

## No index

The aligner's tables are nine tenths of the index, and take 11 GB to build. A sheet of gVCFs shares only the packed letters. With no index at all, the FASTA file is shared and each node packs it, as for `--input-reference`.
To have the planner write the letters beside the reference or in the state folder would spare the nodes that, and was not built: the first may be read-only, and a dry run has no second.

## Time

`bench/gvcfs` joins 1,000 files of 60 kb at 30x. This is one round, on two cores that other work shared, with logstep in the test profile. The aim was ten times as fast.

| | Seconds | Of CPU |
| --- | ---: | ---: |
| Hail's combiner | 259 | Not counted |
| `bcftools merge -g`, to BGZF | 367 | 297 |
| logstep | 5.1 | 3.4 |

An earlier trial, with other files on a quieter machine, had Hail at 120 s and bcftools at 113 s. Two more runs of logstep took 3.7 s each.

One made-up gVCF of 3 Gb has 189 million lines, in 2.2 GB of BGZF and 16 GB of text. With no index, one run took 223 s and 215 s of CPU, and its node 1.3 GB. It left 0.55 GB of evidence.
That was nearly all on one thread: the planner packs the reference, the node packs it again, and one task reads the file. To cut a large file into tasks, as a FASTQ file is, was not built, since a cohort has more files than cores.

The task now has idle threads inflate and parse batches of 128 kB, while one gathers the windows in order. By a profile that one has about a third of the task's work, which bounds the gain.
A job of one file of 100 Mb, with 5.6 million lines, took 2.18, 1.76 and 1.43 s against 2.11, 2.09 and 2.10, in turn on three cores that other work shared. It took a sixth more CPU time. The whole genome was not run again.

## The same person by three routes

Non-reference genotypes, against those from FASTQ:

| People | From FASTQ | By our CRAM | By our gVCF |
| --- | ---: | --- | --- |
| A real trio, 301 kb at about 40x | 1,210 | The same | All of those, and 7 more. 3 of these have a `QUAL` of 30 or more |
| 1,000 simulated, 60 kb at 30x | 92,950 | Not run | All but 4, and 722 more. The cohort has 1,167 records for 466, and 677 have a `QUAL` under 30 |

That was before weak calls were left to the cohort. Our gVCF passed every hint of 10 decibels, and a passing genotype is kept. These are passing non-reference genotypes on 60 kb, one run each on new seeds:

| Simulated people | From FASTQ | Extra, and lost, with all passing | With `QUAL < 70` and the reads' filters as `Weak` |
| --- | ---: | --- | --- |
| 1,000 at 30x | 78,301 | 486, 7 | 5, 7 |
| 30 at 30x | 2,669 | 26, 0 | 0, 0 |
| 30 at 6x | 2,529 | 3,047, 68 | 10, 34 |

The five were heterozygotes of a low `GQ` that the cohort takes for homozygotes, so `GQ < 20` became `Weak` too. The first row then has 1 and 3.
A filter alone would have made all weak calls `./.`, which at 6x is most true ones. So the importer leaves a `Weak` record unstated, with its strands and mapping quality, and the model weighs it.

bcftools' gVCFs of two of that trio have 805 such genotypes. The cohort has just those, as `bcftools norm` spells them.

## Unreliable regions

A person who came in through our own gVCF had no [unreliable regions](unreliable-regions.md), so every difference of a missing paralogue passed. We checked by joining the gVCFs of each scenario of `tests/calls/unreliable.rs`: nine of them passed other calls than their reads did.

| Option | Verdict |
| --- | --- |
| The writer filters such records | It sees one segment of one sample. The usual depth takes a megabase, and the verdict depends on the cohort: a site at which people differ passes |
| **The file is a witness, as its reads are** | Chosen. The same judge runs, on the depths and counts that the file has |

The file lacked two things. Its `DP` is thinned to about 250, so a genome of 300x looked flat: records now have `FULL_DP` where that differs. And a mixed SNP had no record if its genotype was the reference's, as in half of a paralogue's sites on a man's X, or where one copy of eight differs.
A homozygote's `PL` hides that its reads are mixed, so the judge weighs those again from `AD`. The depth along the genome is each block's `DP`, and not its `MIN_DP`, which would make everybody who lacks a variant look shallow.
Two first tries failed those scenarios: one quality for all recounted reads missed a homozygote with 6% of strays, so each site's own is taken from its `PL`. And a block's mean hid the edge of a paralogue, so a sample without a record counts as deep if it is so nearby.

These are passing genotypes, in one run each of data that was not used in the mend. The first two are of `bench/accuracy --small --seed 90417`.

| | From reads | Extra and lost by the gVCF, before | Now |
| --- | ---: | --- | --- |
| Real duplications whose second copies the reference lacks | 934 | 1,680, 0 | 0, 0 |
| The same with the reference whole | 1,041 | 0, 19 | 0, 0 |
| `bench/mix` | 86,655 | 0, 54 | 0, 0 |
| The real trio | 1,192 | 0, 0 | 0, 0 |

The lost ones probably failed `LowMQ`, which is milder at a depth that is known to be usual. An older logstep's gVCF is a witness too, but lacks those two things. Other callers' are not: their users have validated those calls, and their `DP` follows other rules.

## What went wrong

- The first test asked that our own gVCF give exactly the genotypes of its reads. It has a heterozygote for one read in ten, with `PL=11,0,319`, which the prior removes from the cohort's VCF. To filter such records on import would hide DeepVariant's weak calls too, so at first they passed. The mend belonged in the writer.
- freebayes gives the last block of each contig the next contig's name, and was refused as of another reference. A first fix passed over blocks without a `REF`. An independent test showed that they have one if the next contig is longer, so the first block under each new name is passed over.
- That test also put one allele on both chromosomes, in two phased records, and got a heterozygote: an allele that came twice was taken for written twice. Phase now decides, and the rest is counted.
- A plain VCF that is cut down to one sample has sites without an ALT, which passed for blocks. A gVCF must now have `<NON_REF>`, `<*>` or a block of some length.
- Plain text that was cut between lines passed, and the rest of the genome was `./.`. No rule tells a cut exome from a whole one without its targets, nor a genome that is cut after its first chromosome from a file of that, so both are refused with the remedy.
  To compare the ends of a cohort's files would tell, but a sample's fate would then depend on its batch.
  At first a file of one later chromosome was exempt, and so was one that lacked only small contigs. But a file in reverse order that is cut after its first contig has the same bytes as the former, and one that is cut before the mitochondrion as the latter. Now only the header's own commands exempt a file.
- Under `--targets`, windows were kept as for reads, whose deletions have at most 700 bases. To keep only the window of a longer deletion would leave everybody else `./.` there, so the margin goes by the longest line.
- No file of GATK, DeepVariant or DRAGEN has been run, since none of them was at hand. Their dialects are from their published examples, as handwritten records in the tests. Those of bcftools, freebayes and logstep are the tools' own.
