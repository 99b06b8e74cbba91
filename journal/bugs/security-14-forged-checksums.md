# An index or evidence whose checksums were forged crashed the job

**Showed.** With its CRC mended, an altered `ref.fa.mbw` gave SIGSEGV or an endless loop (a). Evidence with a site
beyond the genome, and a matching checksum, made genotyping panic (b).

**Found by.** The review of security, at bc4a6a6.

**Cause.** Both are believed once their checksums match. The index's blocks go to minibwa's C code as they are.

**Open.** Mostly mended. (b) Reused evidence is held against the genome's size. (a) As a node opens the index, one pass checks each block's
counts against its symbols, and that the k-mers' ranges and the runs of `N` are in bounds (`minibwa/bounds.rs`). Then each step of a search
leads to a row that exists. minibwa itself checks the sampled positions. `logstep index` replaces an index that fails.
What is left is an index whose counts are all right, but whose rows lead round in a circle that has no sampled position. The aligner then
hangs. To rule that out is to walk the whole transform, six billion cache misses on each node. And whoever can write an index can falsify the
calls with a sound one, so the operating guide names it among what is trusted.

**Test.** `an_index_whose_checksums_were_forged_is_refused_and_can_be_made_again`, `reuse::evidence_that_reaches_past_the_genome_is_refused`,
and, expected to fail, `an_index_whose_rows_lead_round_in_circles_does_not_hang_the_aligner`.

**Cost.** Each node reads the blocks once, in memory: 3 GB for a human genome.
