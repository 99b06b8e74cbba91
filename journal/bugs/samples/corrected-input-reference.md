# A corrected `--input-reference` changed nothing

**Showed.** A BAM file with `=` for bases was called with the wrong FASTA file, and then with the right one. A rerun, `--overwrite` and `--reuse` all gave 291 variants with status 0, where a run from scratch has 91.

**Found by.** An independent test, at 460e999b.

**Cause.** Neither saved work nor evidence recorded that file.

**Fix.** A task that takes letters of it which no MD5 has checked hands in a receipt for it, and its checksum stays with the sample's evidence. See [one key](../../one-key.md).

**Test.** `one_key::nor_on_bam_files`, and the two tests of that option beside it.

**Cost.** Each node reads that file once more. The planner reads it if some evidence has depended on one. Evidence of earlier releases does not say whether it has, and passes under `--mix-callers`.
