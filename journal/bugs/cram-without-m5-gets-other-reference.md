# A CRAM without M5 was decoded with the wrong reference

**Showed.** Its header had lost its M5 tags to `samtools reheader`, and `--input-reference` named its own reference, of the same names and lengths. It was decoded with `--reference` all the same. Slices of several contigs gave wrong bases, and 26 calls for 41, with status 0. Other slices were refused, with the advice to give `--input-reference`.

**Found by.** An independent test of the clients.

**Cause.** Without an M5, the first contig of that name and length was taken. Only a slice of one contig has an MD5 of its own.

**Fix.** If both references fit a contig and their letters differ, a slice takes the one that has its MD5. A slice that has none is refused, as is a BAM record with `=` for bases, and the message says how to add the tags (`cram/src/reader/cram/genome.rs`).

To prefer `--input-reference` would only have moved the wrong answer: a sheet may have files of both references.

**Open.** If only one reference fits, and it is not the file's own, slices without an MD5 still give wrong bases. To refuse those would refuse sound files too, which 0.2.0 reads, and was not built.

**Test.** `a_cram_without_m5_gets_the_reference_that_its_slices_name_or_is_refused` in `bam_input.rs`. The one after it is expected to fail.

**Cost.** 8 bytes for each contig of the header. A file without M5 that was made with `--reference` may now be refused, if `--input-reference` is given for others.
