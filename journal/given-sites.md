# Genotyping given sites

**The problem.** A record appeared only where somebody seemed to carry a variant. So one person at 30x had records at 72 of a population's 234 common SNPs, and tools for imputation, pharmacogenes and scores took the rest for unknown.
Evidence already answers for any position. The question was how 100 million sites reach the reducers.

| Option | Verdict |
| --- | --- |
| Share the file with every host, like the index | A gigabyte or more on each, beyond `--memory`, and without a way to find a position |
| Each reducer reads its stretch through a tabix index | It takes BGZF, an index, the reference's order, and left-aligned alleles. It is also a request from each of a million calls |
| Planning sorts the sites into a file in the scratch folder | A new format, an external sort, and a file that nothing checks or syncs |
| Map tasks read the file | Every task belongs to a sample, whose saved work must not depend on the sites |
| **The first sample's finisher sends them through the last shuffle** | Chosen. The shuffle sorts them, spills them, saves them and weighs their keys, and a stretch without any reads gets its key too |

Planning reads the file through to refuse mistakes before any work, and keeps its digest. The finisher fails if it finds another. Both read on one thread.

**At size.** Every possible SNP of 34 Mb, 102 million sites, was genotyped in two people with `--pgen --no-vcf`, on one node with two threads and `--memory 256MiB`. That took 573 s of CPU time, of which planning was about 40. The node reported a peak of 77 MB, and its resident size reached 310 MB with the mapped index. The people had reads over only 500 kb of it.

Given its own sites, a cohort of 25 real people at 2x to 4x had the same VCF as without. With those sites split, it had the genotypes of `bcftools norm -m-`.

## The genotypes

**Other alleles stay in the model.** If a site is given as `A>C` and a sample is `C/G`, a model of those two alleles alone takes the `G` reads for errors, and calls `C/C`. So a locus has the alleles that an ordinary run would weigh, and then the given ones.
That also makes the records equal to an ordinary run's. The answer is then cut down to each line's alleles.

A sample with an allele that no line lists could be written with `0` for it, as `bcftools norm` would, or as `./1`. The first calls `G/G` the reference, which misleads a pharmacogenetic report, and plink2 refuses the second. It is `./.`.

**The prior is the ordinary one.** A known site is likelier to vary than any other, but by how much depends on the panel. Tools for low-pass reads use `PL`, which has no prior.

## A wrong guess

Values of one key and order were taken to keep the order in which they were emitted. They are sorted by their bytes, which shuffled the lines of one site. Each value's order now has its number.
