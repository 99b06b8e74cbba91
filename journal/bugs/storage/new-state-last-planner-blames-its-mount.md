# The last host to plan ends the others with its own wrong mount

**Showed.** Under `--overwrite`, one of two hosts had a wrong mount. The sound one could not get a second vote, and then exited
with the other's error instead of its own.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The refusal of the last host that is left to plan was passed on to all, whatever it was.

**Fix.** A wrong mount ends only that host.

**Test.** The simulator's edited jobs: seed 347, as the seeds were then.

**Cost.** None.
