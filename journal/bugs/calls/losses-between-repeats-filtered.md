# `--cnv` filtered deletions between repeats, and whole chromosomes

**Showed.** Of 16 deletions of 6 to 9 kb that five people shared, 0 to 2 passed. The others were `DepthOnly`, as was a loss up to a chromosome's end. d638dbd3 passed them all.

**Found by.** An independent test, at 460e999b.

**Cause.** Without a junction, only missing heterozygotes could confirm a loss, and a few kilobases have too few. A chromosome's end was taken for a junction that should have shown.

**Fix.** Two ends in copies of one repeat count a hundred to one against a dip. A loss up to a chromosome's end needs no junction, and one of 400 kb needs nothing but its depth.

**Tests.** In `tests/calls/copies.rs`, `a_loss_of_a_few_kilobases_passes_between_repeats` and the next. In `copies/events.rs`, `a_loss_that_is_far_longer_than_any_dip_needs_nothing_to_confirm_it`.

**Cost.** A dip without heterozygotes that ends in two copies of one repeat [now passes](../open/dip-between-repeats-passes.md). It has just the reads of a deletion. See [the figures](../../ordinary-people.md#figures).

**A mistake in the fix.** An independent test then passed 2 of 320 dips in a genome that is rich in young Alus. The copies were sought wherever the ends may be, some 6 kb at each, and so were found by chance.
Copies no longer than an Alu now count only within a kilobase of the likeliest ends. Neither dip passes, and 78 of 78 lone deletions of 3 to 9 kb between young Alus do, at 30x. The test is `a_dip_does_not_pass_by_short_repeats_that_lie_well_off_its_ends`.
