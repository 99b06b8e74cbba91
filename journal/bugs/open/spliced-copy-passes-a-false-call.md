# A spliced copy of a gene may pass a false call

**Shows.** In `bench/spliced`, 28 of 7,200 exons with a copy pass a false call: 4 of 3,600 at 30x, and 24 at 15x.

**Cause.** A copy is believed in only where [several fragments skip an intron](../../ordinary-people.md#the-design), since depth alone took far more true variants from people without one.
At 15x such fragments may be too few. And a gene's outermost exon may have its only intron across a region's border.

A gVCF does not mark contested stretches. So where over ten contested carriers outvote one sample's false call, a join of their gVCFs passes it, and lists no stretch.

**To try.** Let a region see the ends in its neighbours, and let a cohort's samples pool their signs. Mark contested blocks in the gVCF.

**Tests.** Expected to fail: `foreign::an_exon_is_known_in_a_region_where_no_read_shows_its_end` and `foreign::and_where_it_reaches_into_a_region_that_is_mostly_deeper`.
