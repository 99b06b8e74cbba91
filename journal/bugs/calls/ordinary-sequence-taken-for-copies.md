# Ordinary people's sequence was taken for spliced copies and microbes

**Showed.** Without any copy, heterozygotes failed `PossibleCopy` and were missing from the gVCF: up to 51 kb beside a large deletion, the last 32 kb of PAR1 in 17 of 30 men, 39% of a genome with inserts of 1,000, and 3% of an exome with chimeras.
A chromosome with two deletions within a kilobase lost its reads, so the other's SNPs passed as `1/1`. d638dbd3 had none of this.

**Found by.** Independent tests, at 460e999b.

**Cause.** Depth and chance signs were enough. A region that is half haploid makes its diploid half look doubled, long fragments looked like mates on two exons, and a deep amplicon made an island certain.

**Fix.** [The reads' own bases must show the copy](../../ordinary-people.md#the-design), and no homozygote is sure where a read was dropped.

**Tests.** `ordinary_people.rs`, `foreign::the_bases_in_which_reads_were_set_aside_are_counted_and_have_no_sure_homozygote`, and `foreign::reads_that_fade_beyond_a_grown_run_are_no_microbes`.

**Cost.** A copy passes a false call in one exon of 260, [in place of one in 3,600](../open/spliced-copy-passes-a-false-call.md).
