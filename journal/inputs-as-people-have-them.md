# Inputs as people have them

Reports of other tools' users named four ordinary inputs that logstep refused or misread.

## Soft-clipped primers

`samtools ampliconclip` and iVar trim primers by soft clips, and logstep aligns all of a read again. A primer has the reference's bases, so all 29 homozygous SNPs under primers got no record.

| Option | Why not |
| --- | --- |
| Warn, and advise hard clips | The calls stay wrong, and iVar has no hard clips |
| Drop all soft clips | Long indels are assembled from them, and a BAM file would give other calls than its FASTQ |
| Give clipped bases a quality of 2 | The caller learns what a quality is worth, and primers never differ from the reference |
| Go by `@PG` lines alone | `--no-PG` and `reheader` lose them |
| Go by the bases alone | Quality trimmers and `clipOverlap` also clip bases that match, and those of a whole genome would be lost to `--cram` |
| **By `@PG` lines, or by the bases under `--keep-duplicates`** | |

An aligner clips only where going on would lower its score. So a clip whose innermost bases gain 8 against the reference, with 4 off for a mismatch, was made by something else.
logstep's own files were exempt at first, since it clips reads at 256 bases under `--no-minibwa`. But a panel that it had aligned, and an unknown tool had trimmed, then had 25 of 65 calls wrong.
None of its 2,308 clips in HG002's NovaSeq reads matches, with either kind of index, so now only the end of a longer read is exempt.
With neither a `@PG` line nor the file's reference there is no telling, and the same 25 were wrong. So a slice is refused if 100 of its reads, and a third, start with such a clip of 15 bases or more. Only ampliconclip was run. The other trimmers' names are from memory.

## Unused read groups

A file was refused if its header had two samples, though `samtools view -r` leaves them all there. To refuse only a task that meets two would pass a file that was joined with `samtools cat`, each of whose slices has one.
So if the header has several, every task reads the file's first reads, and holds its own against those. The sheet's name for the sample cannot serve, since it need not be the header's.

## UMIs in names

MGI's and old Illumina names end in `/1`, and fastp and UMI-tools put the UMI after that. Some pipelines give each mate its own. Such FASTQ files were refused as out of step, and in a BAM file the mates were silently aligned alone.
Last fields of three or more bases are now set aside, if a number is left to tell pairs apart. In a BAM file they are only after a mark or after Illumina's seven fields, since the UMI may be all that makes a consensus read's name unique.

## Empty cells of a pedigree

A line whose second cell was empty was split at spaces instead, which made the father the child. Two tabs that only lined up the columns made the father the mother, and dropped her.
The fifth cell now decides between the two readings, since it must be a sex. An empty person is refused by its line. A line that has lost its last tabs is taken if another line shows that the file has four columns.
