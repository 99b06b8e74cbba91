# A CRAM without M5 was decoded with the wrong reference

**Showed.** Its header had lost its M5 tags to `samtools reheader`, and `--input-reference` named its own reference, of the same names and lengths. It was decoded with `--reference` all the same. Slices of several contigs gave wrong bases, and 26 calls for 41, with status 0. Other slices were refused, with the advice to give `--input-reference`.

**Found by.** An independent test of the clients.

**Cause.** Without an M5, the first contig of that name and length was taken. Only a slice of one contig has an MD5 of its own.

**Fix.** If both references fit a contig and their letters differ, a slice takes the one that has its MD5. A slice that has none is refused, as is a BAM record with `=` for bases, and the message says how to add the tags (`cram/src/reader/cram/genome.rs`).

To prefer `--input-reference` would only have moved the wrong answer: a sheet may have files of both references.

If only one reference fitted, and it was not the file's own, slices without an MD5 still gave wrong bases: 4,036 reads of 12,882 in a trial. Such a slice is now decoded only if `--input-reference` has its contig.
Nothing in the file can prove the reference, so that takes the user's word. To insist on M5 tags would take the same word, and a copy of each file where the archive is read-only.

**Test.** `a_cram_without_m5_gets_the_reference_that_its_slices_name_or_is_refused` in `bam_input.rs`, and the one after it.

**Cost.** 12 bytes for each contig of the header. A sound file without M5 needs `--input-reference`, and may be refused if that is given for others.
