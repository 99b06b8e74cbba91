# Libraries, and the flags of duplicates

Duplicates were sought across all a sample's lanes. With two libraries whose molecules have the same ends, logstep marked 50% and
Picard none. The CRAM files also missed the CCDG pipeline standard: no `MQ`, hard clips, and flags on mapped primary records only.

## How a read carries its library

| Option | Cost | Why not |
| --- | --- | --- |
| Its place among the sample's libraries | 1 byte | A task would depend on the sample's other rows, and no planner reads the headers of BAM files |
| A key for each library | none | The caller needs all of a region's reads in one order |
| **22 bits of a hash of its name** | 3 bytes, and none if it has no name | |

Only the last was built. A spare value of the envelope's field for the mate says that the bytes follow. Two libraries of a sample collide once in
four million, and are then one, as all were before.

## The read groups of BAM files

A CRAM record names its read group by its place in the header, and a region's reducer hears nothing of the other regions. At first a BAM file's groups were
[simply dropped](bugs/calls/new-call-cram-forgets-libraries.md).

| Option | Why not |
| --- | --- |
| The planner reads the headers | One host would open every file of the campaign, and they may be gone under `--reuse` |
| `RG` as a tag of text, with no number | Where htslib is asked only for read groups, as by `samtools view -c -r`, it decodes no tags |
| Each file tells every region of its groups | Pairs would grow with files times regions |
| **Number them as the sample's files are listed** | |

Only the last was built. A sample of one file needs no numbers, so its header is not read then, and its listing is as it was.

## The library that logstep makes up

Picard and GATK insist on an `LB`, so reads without a library get the sample's name. Read back, that was a library like any other, and a top-up without one was parted from it: a depth of 61.0 for 30.5.

| Option | Why not |
| --- | --- |
| Refuse a top-up without a library | Built first, for FASTQ. For BAM files, one host would open every file of every sample that has several |
| Mark the made-up name in the header | Files that exist lack the mark. A top-up that gives that name, as the guide had asked, would be parted |
| Give the made-up name to the sample's other reads as it is listed | It alone keeps a real library of that name apart from none. But a sample's patterns would have to be one source, which renumbers saved tasks |
| **The sample's name is the same as none** | |

Each task can apply the last alone. It errs only where a real library has the sample's name and other reads have none. A few molecules with the same two ends are then lost, where parting a library counts all its copies twice.
One case is still refused: a renamed sample whose top-up has the old name for its `library`.

## Flags on records that lie elsewhere

A supplementary record may lie on another chromosome than its primary one, and all regions are written at once, each in one pass. Take two pairs with the same ends that are split to different places.
The region that gets one's supplementary record receives exactly what it would if the other did not exist. So within one shuffle that record cannot be flagged, and either its pair stays unflagged too, or a verdict travels.

| Option | Cost | Built |
| --- | --- | --- |
| The record meets its own rivals, and the primary ones meet theirs | 60 of 8,344 records of duplicates lacked the flag | In 0.1.0 |
| The same, and the molecule's start chooses among a clip's equal places | 10 of 8,344 | Yes, and kept |
| Containers pass through the second shuffle, and get their flags there | Each CRAM is written once more, and lies twice on storage until the job ends | No |
| A stage that only judges comes first | Every read is saved and shuffled a second time | No |
| Verdicts pass between reducers in scratch files | The file depends on something that no task can make again | No |
| Every reducer gets the bids of all split pairs | About 50 MB a genome, to each of hundreds of calls | No |
| The second stage changes a few bytes of the saved file | Flags need a code of fixed length. Early readings, bookmarks, joins, twins and kept work all rest on saved files that never change | No |
| **A split pair loses only to one that has all its junctions** | Pairs with the same ends and other junctions both stay unflagged | Yes |

The last was built once before, and dropped because 109 of the 17,140 pairs of ends in `cram_round_trip`'s deep, chimeric sample kept two or three unflagged pairs. That was a wrong reading: the test draws each pair afresh, so
those are different molecules that share their ends by chance, and flagging one hid its junction from a caller of structural variants. The rule errs only where a misread base moves a clip, which is the 10 of 8,344.

A pair with more junctions outranks any with fewer, since the standard leaves the choice of the best copy open. That first version still parted the verdicts in a deep pile, where a region forgets bids and does not wait for late ones.
So the bids of split pairs are always sent ahead, and have a table of their own.

## Placeholder qualities

A simulated 30x sample had all its qualities set to one value. From 3 up, all 153 variants were called, since the caller learns what a quality is worth.
At 2 it found 84, and at 0 or 1 none. Illumina gives 2 to all of a failed tile, which may fill a slice of a large lane, so there it is only a warning.
