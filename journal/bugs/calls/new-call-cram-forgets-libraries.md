# A CRAM file forgets the libraries of the BAM file that it was made from

**Showed.** A BAM file had two libraries with the same fragments. `call --cram` rightly found no duplicates, and a depth of 19.7. But its CRAM file had one read group, with the sample's name as `LB`.
Called from that file, as [the guide advises](../../../docs/evidence.md#mixing-caller-versions) when the reads are gone, the sample had 50% of duplicates and a depth of 9.9, with status 0.
Real libraries share far fewer fragments, and so lose less. 0.1.0 drops half of the reads both times.

**Found by** an independent trial with fresh inputs.

**To make the input.** Write the same pairs twice, under other names. Give each copy its own `ID` and `LB` with `samtools import -r`, and join them with `samtools merge -n`.
Call that file with `--cram`, and then call the CRAM file.

If the two read groups have the same read names, the first call succeeds, and the second refuses its CRAM file: "two primary records for mate 1". So does 0.1.0.

**Cause.** The CRAM file's read groups were the sheet's alone, since its header was fixed when the job was planned.

**Fix.** Each read group of an input is one of the CRAM file's. They are [numbered as the sample's files are listed](../../libraries.md#the-read-groups-of-bam-files), and the tasks describe them to the header's reducer.
Reads that name no library no longer share an `LB` with a library that has the sample's name.

**Cost.** With `--cram`, a sample of several files has each BAM header read once more, and one host lists all its files. If those add read groups to the sheet's, what 0.1.0 has saved of that sample needs `--overwrite`.

**Test.** `cram::the_read_groups_of_bam_files_are_kept_so_that_calling_again_finds_the_same_duplicates`.
