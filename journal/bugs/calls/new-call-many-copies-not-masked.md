# A region with many copies that the reference lacks was not masked

**Showed.** With six further copies in a genome of 30x, all 60 false SNPs passed, mostly as `1/1`. With four, none did.

**Found by** a tester of `call`.

**Cause.** [The rule against strays](new-call-strays-pass-at-300x.md) makes such a site homozygous in the evidence, and the mask looks only at heterozygous sites.

**Fix.** The evidence marks a site that the rule has turned. The mask counts it as it did before the rule, if it has over three times the usual depth.
Only there can so small a share be a whole chromosome's. Counting it at any depth also masked true variants of HLA, which cost 20 errors in 6,495 at 300x.

**Test.** `copies_so_many_that_the_references_reads_seem_strays_are_masked`.

**Cost.** One bit for each site of the evidence, whose digest changes.
