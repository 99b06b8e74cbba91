# Many read groups stalled `--cram`

**Showed.** A BAM file with 10,000 read groups took 17 s. From 16,000 on, the header was taken for a stall, and 20,000 took 305 s.

**Found by.** An independent test.

**Cause.** All groups of a row get one name, and each tried the numbers after it from 2.

**Fix.** Each name keeps the last number that was tried. The IDs are the same, and 16,000 groups take 0.3 s.

**Test.** `large_inputs::each_of_very_many_read_groups_gets_its_own_id`.

**Cost.** Eight bytes for each ID.
