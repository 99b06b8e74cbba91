# Long amplicons and second libraries lost their variants

**Showed.** In a panel of mostly short amplicons, all variants of the long ones failed `LowMQ`. In a file with two libraries, all pairs of the second were improper.

**Found by.** Three independent tests of 0.2.0.

**Cause.** The quartiles of a task's first 256 pairs bounded the insert size. Longer pairs were improper, and their mapping quality was cut to 15.

**Fix.** [Nothing is estimated](../../order-of-reads.md). Mates are proper if they face each other within 1,500 bases.
An independent test then found amplicons of 1.6 kb filtered, so under `--keep-duplicates` the callers accept 20,000.

**Test.** `amplicons::a_few_long_amplicons_among_short_ones_keep_their_variants`.

**Cost.** A deletion of about a kilobase now shows its breakpoints by clips alone.
