# pysam found few of a CRAM file's unplaced reads

**Showed.** With pysam 0.24.1, the region `*` gave 512 to 1,024 reads of 30,000. samtools 1.16 gave all.

**Found by.** An independent test.

**Cause.** The fault is that htslib's, which misreads its own indexes too. The specification has writers give such slices a span of 0, as logstep did, and has readers ignore it.

**Fix.** The index gives them 1, as samtools 1.16 does for the files that it writes. The CRAM file is as it was.

**Test.** `cram` and `cram_round_trip` compare the index with that of `samtools index`, with this span.

**Cost.** The index departs from the letter of the specification, in a field that no reader may heed. Indexes that `--reuse` takes over stay as they are.
