# A spliced copy of a gene may pass a false call

**Shows.** In `bench/spliced`, 28 of 7,200 exons with a copy pass a false call: 4 of 3,600 at 30x, and 24 at 15x.

**Cause.** A copy is believed in only where [several fragments skip an intron](../../ordinary-people.md#the-design), since depth alone took far more true variants from people without one.
At 15x such fragments may be too few. And a gene's outermost exon may have its only intron across a region's border.

A gVCF does not mark contested stretches. So where over ten contested carriers outvote one sample's false call, a join of their gVCFs passes it, and lists no stretch.

**Tried** for the exon at a border, whose test passed until skips were required. Each makes it pass again, and neither was kept.

- *Contest a deep stretch that runs out of sight, without a skip.* The model gives that exon a chance of only 4%, and ordinary people's stretches up to 94%. At 4%, five shapes of `bench/ordinary --seed 7301` lose 10 of 18,720 true calls: thousands in a genome, for less than one false call.
- *Send a region the reads within 3,584 bases, not 384.* The rest of `foreign::` is unchanged. But 11% of the reads are then shuffled and weighed twice, where about 1% are, and the error rates are learnt from other reads. It was not run on the panel or on real reads.

**To try.** Send a region only the clipped reads of those 3.5 kb, as ends without depth. Let a cohort's samples pool their signs. Mark contested blocks in the gVCF.

**Tests.** Expected to fail: `foreign::an_exon_is_known_in_a_region_where_no_read_shows_its_end` and `foreign::and_where_it_reaches_into_a_region_that_is_mostly_deeper`.
