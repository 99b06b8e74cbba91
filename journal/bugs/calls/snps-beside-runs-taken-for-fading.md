# True SNPs beside a run were taken for fading

**Showed.** Where two amplicons overlap and one has an eighth of the reads, 25 of 500 SNPs that give the base of a run nearby had no record. So had 7 of 300 in trimmed amplicons. Both strands showed them.

**Found by.** An independent test.

**Cause.** With its echoes ignored, a strand can show only the reference. So a deep strand outvoted the other's true reads.

**Fix.** The other strand, weighed alone, must speak against the haplotype (`haplotype/fading.rs`). [The figures](../../filters-that-cost-calls.md#fading).

**Test.** `a_snp_after_a_run_is_called_where_a_shallow_amplicon_alone_gives_the_other_strand`.

**Cost.** A window that seems faded is weighed once more. One faded base may pass where the other strand has under six reads.
