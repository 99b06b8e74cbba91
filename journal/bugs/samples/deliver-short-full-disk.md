# A disk that was full for seconds failed a delivery

**Showed.** Under `--deliver`, a full disk or quota of 8 s failed the job within 3 s.

**Found by.** An independent test, at 89885e1c.

**Cause.** Only the store's own errors counted as those of a full disk, and a delivery's calls do not go through it.

**Fix.** In any step but a reducer's own call, a full disk counts as an [outage](../../outside-faults.md).

**Test.** `outside_faults::a_delivery_outlasts_a_full_disk`.

**Cost.** A destination that stays full is reported after 30 s.
