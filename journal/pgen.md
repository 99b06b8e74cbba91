# Genotypes for plink2

**The problem.** The VCF of 100,000 genomes is an estimated 100 TB, which every analyst converts first. Its IDs are all `.`, so plink2's pruning then fails, and there was no small file of sites to annotate.
PGEN is what association tools read. VCF Zarr and Hail's VDS keep every field, so they are no smaller, and have converters of their own.

## Writing one file from many reducers

A PGEN file starts with a table of each record's type and length. It counts records in blocks of 65,536, says where each block starts, and lets a record lean on an earlier one only within its block.
A reducer does not know how many records come before its own.

| Option | Verdict |
| --- | --- |
| Records of fixed width, which need no table | 25 kB for each singleton among 100,000 people, and no phase |
| The table in a file of its own, as newer versions of plink2 allow | Debian's plink2 is older, and the blocks remain |
| A file for each 65,536 records at most | About 10,000 files, and `--pca` takes one |
| The tables travel in the notes | Two or three bytes for each of 500 million records, on the leader, beyond `--memory` |
| A stage that counts the records first | It would genotype everything twice |
| No record leans on another | Masked genotypes repeat from site to site, and the blocks' starts are still unknown |
| **Join the tables from stretches too, and read back a few records at each block's start** | Chosen |

A reducer holds its types, lengths and records in a batch, and writes that to its part between the VCF's blocks. The note has three numbers for each batch.
`Job::finish` may now read the parts. At each block's start it adds up one batch's lengths, and encodes again the records that lean on the block before. Those are at most 255, and mostly none.
The engine joins each file from stretches in any order, and from the few bytes that `finish` adds.

What a record may lean on ends with each key, so the bytes do not depend on how keys are cut into parts, or batches by memory. From 256 samples on, a key is one kilobase.

**The cost at size, estimated.** Each call of a reducer leaves about five stretches. If the 3 million keys of a genome went to a million calls, the leader would list five million, in some hundreds of megabytes.
A stretch is read in whole extents of a megabyte. Neither was measured beyond one machine.

## Figures

The genotypes equal those of `bcftools norm -m- -f` and plink2's import in each case. The sizes are in bytes.

| Cohort | Records | VCF | Our PGEN | plink2's | Sites |
| --- | --- | --- | --- | --- | --- |
| 1,000 simulated people at 15x, 100 kb, with rare variants | 1,571 | 4,432,631 | 104,378 | 104,380 | 72,920 |
| The same with `--min-gq 20 --min-dp 10` | 1,571 | 4,432,631 | 220,306 | 220,496 | 84,435 |
| 20,000 simulated people at 12x, 5 kb | 307 | 10,710,941 | 74,757 | 74,842 | 11,598 |
| 25 real people at 2x to 4x, 100 kb | 339, and 353 once split | 53,851 | 3,498 | 3,518 | 17,081 |

Among 1,000 people the sites compress poorly, since each kilobase ends a BGZF block and has 16 records. Simulated people have little linkage, so real cohorts will lose more than these by the short chains.

From the 1,000 people's evidence, three runs each in turn on two shared cores took 2.85 to 2.93 s of user time with the VCF alone, 2.86 to 2.97 with both, and 2.70 to 2.75 with `--no-vcf`. So at this width the VCF is a twentieth of the work, and the rest is [moving old evidence](old-evidence.md).

The 20,000 ran on two nodes with `--memory 256MiB`, whose peak was 88 MB. No cohort of 100,000 was run, and only a unit test has records of over 65,535 samples.

## What failed

The first encoder let the form with one bit for each sample list up to an eighth of the samples as exceptions, as other lists may. plink2 read that, but `--validate` refused it: it demands under a sixteenth, which the specification does not say.

## Choices

- **Alleles are trimmed,** as `bcftools norm` does only if it has the reference. Otherwise one deletion would have another name in each cohort.
- **An empty shard has no files,** since plink2 refuses them.
- **`samples.psam` names no parents.** plink2 would leave their children out of frequencies without being asked to.
- **The masks leave the VCF alone.** It has `GQ` and `DP`, so its readers can mask for themselves.
