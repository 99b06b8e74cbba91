# A file's own alignments

**The problem.** A consortium's CRAMs are made to a standard, and its duplicates may be marked by UMI. logstep aligned them afresh, so 0.6% to 0.8% of real reads moved, and the UMIs were lost.

## Where the alignments enter

- **Straight from a sorted file to the regions** was not built. The caller merges mates that overlap, and needs both 5' ends of a pair. So it would need a second way to pair reads, for sorted files only.
- **Chosen: in place of the aligner.** Reads are [paired as before](bam-input.md), and each carries what its record said (`bam/kept.rs`). A batch then comes with its hits. Slices, strays, saves, memory and every output are unchanged, and so is the count of passes over a file.

| Decision | Why |
| --- | --- |
| A flagged pair is counted in the map, and sends nothing to the caller | It costs no shuffle, and the sieve then looks for no duplicates |
| Fragments with the same ends are told apart by their bases, as amplicons are | Otherwise two molecules of different UMIs would be phased as one |
| Proper pairs are judged anew | Aligners differ, and the caller trusts an improper read less |
| The caller gets a spliced read's longest part | As a clip or a deletion, the rest would spell the intron's loss |
| A contig that the reference lacks is refused only once a read lies on it | Headers often list decoys whose reads were filtered out |
| Each read's bases are compared with the reference | bwa writes no MD5. With another reference of the same names and lengths, 40,941 false calls passed in 60 kb. `NM` and `MD` may be missing or stale |
| A sample of FASTQ files is aligned as usual, but none may have both kinds | Duplicates between its flagged reads and its new ones would go unseen |
| Each sample's maker is marked, and not the job's settings | A release can then join both kinds, and say which is which |

## The CRAM is a copy

At first the CRAM was written from what the caller had been given. A reading of the guide showed that a spliced read so lost the bases of its shorter parts, and a reading of the code showed more:
tags, secondary records, hard clips, padding, QC flags and a third supplementary record were dropped, and reads that failed QC or covered over 32 kb became unmapped. Whoever then deleted the input lost those.

| Option | What came of it |
| --- | --- |
| Give the aligner's hits a skip, and reads their tags | Not built. Each odd kind of record would need its own rule on the busiest path, and secondary records have no place in a pair |
| Refuse spliced reads under `--cram` | Not built. It leaves the other losses |
| **Each record travels alone, apart from the caller's values** (`cram/verbatim.rs`) | Chosen. The supplementary records that were made from `SA` went with it |

Mates meet again in the writer, by name, and are linked only where their fields are what a reader would work out. A CRAM input leaves those fields unsaid for a mate that comes later, so its slices are decoded twice.
Our first rule for the sign of `TLEN`, where mates start together, was not htslib's. The test had no such pair, and a comparison of 400,000 records found it.
Copies cost bytes: those records take 43 MB in the shuffle from a CRAM and 48 MB from a BAM, where they took 25.
The input's `@PG` lines are kept, since `PG` tags name them, and since they tell a later run that the soft clips are primers.

## Errors

bwa's alignments of the real reads, with samtools' duplicate flags. A wrong genotype counts twice, and bcftools is cut at a QUAL of 20.

| | Variants | Our aligner | Kept | bcftools |
| --- | --- | --- | --- | --- |
| HG002, HiSeq | 235 | 0 | 0 | 6 |
| NA12878, Platinum | 197 | 4 | 4 | 14 |
| HG002, NovaSeq | 360 | 0 | 0 | 8 |

With bwa put before `bench/accuracy --seed 31337`, one run each, the harder sets agree too:

| Errors | NovaSeq at 7x | At 13x | At 25x | Flat at 13x | Stutter | Short inserts | 5% apart | HLA |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Our aligner | 321 | 23 | 0 | 29 | 4 | 15 | 16 | 560 |
| Kept | 320 | 20 | 1 | 27 | 4 | 13 | 16 | 546 |

## Time

400,000 of bwa's sorted reads on chromosome 20, on three shared cores and a debug build. Each figure is the median of three runs.

| | CPU seconds, aligned | Kept | Wall seconds, aligned | Kept |
| --- | --- | --- | --- | --- |
| BAM | 1.96 | 1.54 | 0.77 | 0.63 |
| CRAM | 2.31 | 2.09 | 1.07 | 1.03 |

So it is hardly quicker, since decoding and pairing cost more than our aligner does. Kept hits also lack the aligner's bits of mismatches, and take the packer's slower way.
What it does save is the index: a host loads 16 MB of this reference, and not 205. The file's bytes are read once.
