# Copies of reads

A facility delivers lanes and one BAM file of them all, and a sheet names both. Each sequencing error then has two reads: [355 false calls for 1](bugs/calls/lanes-and-their-bam-count-twice.md).
The rule must find that in any order, format and division into files, and must refuse no sound sample. The hard sound case is amplicons whose reads are merely numbered: read 7 of two lanes often has the same bases.

| Option | Verdict |
| --- | --- |
| Each lane's sum and opening | Kept, since it is proof for tiny lanes and for one amplicon. It finds neither a union nor a trimmed copy |
| Take copies for duplicates across libraries | The sieve has no names, and every read would have to carry one |
| A fixed share of the reads, by a hash of name and bases | One in 32, as small samples need, is 19 million pairs for one key of a 30x genome. And numbered lanes of 5 amplicons meet in a fifth of those |
| The least hashes of each task, counted for each pair of lanes | 256 names of a BAM file over 500 lanes give no pair two. It also takes memory for each lane |
| The least hashes of the *names*, counted for the whole sample, against a control | Chosen |

These were weighed by the sums above. Only the last was built.

A name meets if two lanes have it on reads with the same first 24 bases. The control is how often its reads would have met those of the 16 names before it.
Copies are proven by 6 meetings, and 4 more for each that chance explains, and 8 more for each pair of namesakes that differ only further on. The last tells lanes that were sorted and then numbered from copies.

In the tests of `witnesses`, none of 600 samples of 1 to 1,000 numbered amplicons is taken for a copy, and all 200 copies of 100 amplicons or more are found. So is a trimmed union of 2,000 lanes of one read.

## What it does not find

- Copies under other names, among them a CRAM file without names beside its FASTQ.
- Copies that have lost bases at their start.
- An overlap of less than about a fortieth of the larger task, or of under 200 reads.
- A partial copy of fewer than five amplicons, or of numbered lanes that are over a dozen.
