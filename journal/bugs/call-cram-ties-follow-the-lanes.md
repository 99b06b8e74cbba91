# A reused CRAM may list the reads of one position in another order than a fresh one

**Showed.** After a sample's files were moved so that their paths sorted otherwise, its reused CRAM had a fresh one's records, but not its bytes. The VCF and the gVCF were equal.

**Found by.** `check/revisions.py --seed 7100912`, after [the calls had been mended](call-order-of-reads.md).

**Cause.** Records of one start and one rank, and those without a position, keep the order of the input. A task also decides by its earlier reads whether mates travel together, which moves the ends of containers.

**Open.** Equal bytes would take a sort of all unmapped reads, and containers that are cut by the records alone. That has not been built. To align the sample again would give up reuse, for the same records.

**Test.** `known_issues::calls::a_reused_cram_equals_a_fresh_one_after_its_lanes_have_changed_places` is expected to fail.

**Cost.** None.
