# A shallow pile beside a deep one lost its reads

**Showed.** An amplicon of 100 pairs that overlapped one of 50,000 kept 2 reads, and its heterozygous SNP was called `0/0`.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** A read stayed with a chance of 250 over the mean depth along it, so one deep stretch condemned all of it.

**Fix.** Where the depth along a read varies more than threefold, it takes its chance at each position, and is cut to the parts
where it wins. Going by the least depth would have been simpler, but the few reads of a deep amplicon that have a deletion reach
past the others, and would all have stayed.

**Test.** `a_shallow_amplicon_keeps_its_reads_between_deep_ones`, and against the simpler fix
`the_few_reads_of_a_deep_amplicon_that_have_a_deletion_are_not_favoured`.

**Cost.** Depth is counted at every position, and not at every 32nd. [The journal](../../thinning.md) has the CPU time.
