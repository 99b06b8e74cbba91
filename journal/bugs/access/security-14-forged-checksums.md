# An index or evidence whose checksums were forged crashed the job

**Showed.** With its CRC mended, an altered `ref.fa.mbw` gave SIGSEGV or an endless loop (a). Evidence with a site
beyond the genome, and a matching checksum, made genotyping panic (b).

**Found by.** The review of security, at bc4a6a6.

**Cause.** Both are believed once their checksums match. The index's blocks go to minibwa's C code as they are.

**Fix.** (b) Reused evidence is held against the genome's size. (a) As a node opens the index, one pass checks each block's
counts against its symbols, and that the k-mers' ranges and the runs of `N` are in bounds (`minibwa/bounds.rs`). Then each step of a search
leads to a row that exists. minibwa itself checks the sampled positions. `logstep index` replaces an index that fails.

The rows of such an index may still lead round in a circle that has no sampled position. To rule that out as it is opened would take six billion cache misses on each node. A bound on the steps
would refuse sound indexes, since a walk may be as long as a contig that has exact copies. But right counts make the steps a permutation, so such a walk comes back to its first row.
Our own walk replaces minibwa's, and notices that (`minibwa/walks.rs`). The task then fails, and names `logstep index`, which walks every row of an index before it keeps it.

Whoever can write an index can still falsify the calls with a sound one, so the operating guide names it among what is trusted.

**Test.** `reference::an_index_whose_checksums_were_forged_is_refused_and_can_be_made_again`, `an_index_whose_rows_lead_round_in_circles_is_refused_and_can_be_made_again`, and `reuse::evidence_that_reaches_past_the_genome_is_refused`.

**Cost.** Each node reads the blocks once, in memory: 3 GB for a human genome. `logstep index` takes a step for each base of both strands to keep an index that is there.
