# An index or evidence whose checksums were forged crashed the job

**Showed.** With its CRC mended, an altered `ref.fa.mbw` gave SIGSEGV or an endless loop (a). Evidence with a site
beyond the genome, and a matching checksum, made genotyping panic (b).

**Cause.** Both are believed once their checksums match. The index's blocks go to minibwa's C code as they are.

**Open.** (b) is fixed: reused evidence is held against the genome's size. (a) is not. A pass over the blocks would show
that their counts add up, but the aligner also relies on the transform being one cycle, and on each sampled position. To
show that is to walk the whole transform, six billion cache misses for a human genome, at every launch. And whoever can
write an index can falsify the calls with a sound one, so the operating guide names it among what is trusted.

**Test.** `reuse::evidence_that_reaches_past_the_genome_is_refused`, and `known_issues::index`, which is expected to
fail.

**Cost.** None.
