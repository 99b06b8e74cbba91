# BAM and CRAM as input

**The problem.** The aligner needs both mates of a pair. In a file sorted by position they are usually near
each other, in a shuffled one anywhere, and a node may have 32 MiB.

## Bringing mates together

| Option | Why not |
| --- | --- |
| A shuffle by name before the aligning | Only the first stage has groups. Aligned reads would move to the second, where all of every sample's are saved to storage |
| One task a file, with an external sort | One host does a genome, cannot resume, and sends every read through storage |
| Each task reads the whole file, and keeps the names that hash to it | Storage serves the file once for each task |
| **Slices pair what they can, and pass on the rest** | Chosen, and the only one built |

A slice sorts its reads by a hash of the name. Reads whose mates are elsewhere go to one scratch file, in
shares by that hash, and one more task for every eight slices pairs a share. So the cost follows the disorder.
The scratch files are a cache: a task that misses one reads that slice again.

Hash order has a second use. The insert size is estimated from a task's first 256 pairs. In a file sorted by
position, the first pairs to be complete would be the shortest, from one spot of the genome.

### Chunks

A CRAM's reads take 30 times its size once they are sorted, so a real file's slices never fitted, and every read went through storage. Our tests had had small slices or ample memory.
So a slice was sorted in chunks of 48 MiB, and a sliced BAM had one chunk a slice, since it is read from a guess. [Both now have chunks of 8 MiB.](where-the-bytes-go.md#in-little-memory)

Pairing in file order would spare the sort, and a gather that costs 0.3 µs a pair. We did not build it, because an amplicon's first pairs would all have one insert size.

These are CPU seconds of whole jobs on 2 million pairs, with 2 GiB a thread and AVX2. They are single runs on a crowded machine, the first with whole lanes and the second with slices of 11 MiB.

| | gzip FASTQ | BAM | CRAM 3.0 | CRAM 3.1 |
| --- | --- | --- | --- | --- |
| Before | 12.0 | 17.9 | 20.2 | 23.9 |
| With chunks, fixed tables in rANS, and letters that are not packed in between | 9.7 | 10.5 | 11.2 | 11.9 |

A later round gave 9.2, 12.1, 12.5 and 12.7, so **BAM and CRAM are still a tenth to a third slower than FASTQ.** Most of that is the gather, and 0.5 µs of rANS.
The decoders stay our own. The htscodecs that comes as a crate is that of htslib 1.19.1, and no `Allowance` could bound what it allocates.

### Do the same reads give the same calls?

A BAM and a CRAM of the same reads had differed at 261 of 121,840 sites. We traced that on 100 Mb at 6x, which has 123,000 calls:

| | Records that differ at all | Genotypes |
| --- | --- | --- |
| FASTQ in slices of 7 and of 8 MiB | 363 | 1 |
| BAM likewise | 344 | 1 |
| and with one insert size forced on all tasks | 147 | 1 |
| FASTQ against BAM, with that size and `--keep-duplicates` | 8,028 | 124 |

So over half comes from each task's own estimate, whose deviation varied from 95 to 123. For one genotype, we left it so.

**The last row was a bug.** A task trusts improper pairs if most of its pairs are so, as in a mate-pair library. In a file sorted by position, the tasks that pair strays get all chimeras and little else.
They now count the marks of the whole pairs first, which leaves 670 records and 5 genotypes, with no size forced.

**Without `--keep-duplicates`, FASTQ and a sorted BAM still differ** in 12,194 records and 216 genotypes, since the first of two equally good duplicates is kept. Neither answer is the better.
Four bits of the name's hash in a read's order should remove most of that, for about half a byte a read in the shuffle. [Much the same was done later.](order-of-reads.md)

## CRAM without a second copy of the reference

The decoder is our own, since htslib [cannot be trusted with a file from outside](bugs/access/security-05-cram-overflows-heap.md). It
takes the letters under each read from the index that the host already holds.

A slice has an MD5 of the reference only if it is of one contig. For the others, a wrong reference would give
wrong bases and no error, so each contig's MD5 is compared with the header's.

## Measured

800,000 simulated reads from real chr20, called from their FASTQ files, and from files made of that run's CRAM.
Every form gave the same 6,728 sites and genotypes. One run each on a busy machine, so the times are rough.

| Input | Size | CPU seconds, 4 threads | On 4 nodes of 32 MiB | Their peak |
| --- | --- | --- | --- | --- |
| FASTQ, gzip | 77 MB | 1.9 | 2.3 | 22 MiB |
| BAM by position | 62 MB | 3.1 | 2.9 | 21 MiB |
| BAM by name | 94 MB | 3.6 | 3.3 | 19 MiB |
| CRAM by position | 32 MB | 3.1 | 3.7 | 24 MiB |
| CRAM, collated | 33 MB | 9.0 | 8.5 | 25 MiB |

The collated CRAM is slow because each of its containers needs letters from all over the reference.

**Not done.** Reads that are paired already are sorted all the same, and spill on a small node. hts-sys 2.2 defines the wrong macro for its LZMA feature, so such CRAMs are refused.

## In detail

A chunk's reads are sorted by name in a 16th of `--memory`, divided by the node's threads,
and spill to the state folder beyond that. Reads whose mates lie in another slice go through the state folder
too. In a file sorted by name or by position those are few. In a shuffled file they are nearly all, and take
about 2.5 bytes a base there until the job is complete. Each thread's decoder holds one BAM record or CRAM
slice, of up to 8 MiB or an eighth of the thread's share of `--memory`. Larger ones, as in samtools' `archive` profile, are decoded
one at a time on each node.
