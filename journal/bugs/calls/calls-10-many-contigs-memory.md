# Many contigs broke `--memory`

**Showed.** With 300,000 contigs and `--memory 32MiB`, a node reached 291 MiB with `--cram` and 269 MiB with `--gvcf`.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** htslib parsed the whole header of each CRAM, and the gVCF's index was built twice over, with maps for each contig.

**Fix.** The CRAM's header is written in pieces, without htslib. The index is written a contig at a time, from entries that are
kept packed in about 20 bytes each.

**Test.** `the_headers_and_indexes_of_a_reference_of_very_many_contigs`.

**Cost.** A CRAM's header is no longer compressed: about 70 bytes a contig. Three dependencies are gone.
