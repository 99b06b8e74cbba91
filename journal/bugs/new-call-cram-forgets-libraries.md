# A CRAM file forgets the libraries of the BAM file that it was made from

**Showed.** A BAM file had two libraries with the same fragments. `call --cram` rightly found no duplicates, and a depth of 19.7. But its CRAM file had one read group, with the sample's name as `LB`.
Called from that file, as [the guide advises](../../docs/calling.md#mixing-caller-versions) when the reads are gone, the sample had 50% of duplicates and a depth of 9.9, with status 0.
Real libraries share far fewer fragments, and so lose less. 0.1.0 drops half of the reads both times.

**Found by** an independent trial with fresh inputs.

**To make the input.** Write the same pairs twice, under other names. Give each copy its own `ID` and `LB` with `samtools import -r`, and join them with `samtools merge -n`.
Call that file with `--cram`, and then call the CRAM file.

If the two read groups have the same read names, the first call succeeds, and the second refuses its CRAM file: "two primary records for mate 1". So does 0.1.0.

**Cause.** The CRAM file's read groups are the sheet's, and [a file's own are not kept](../../docs/inputs.md#bam-and-cram).

**Open.** To keep them apart, split the file by library, and give each part a row with its `library`.

**Test.** None yet.
