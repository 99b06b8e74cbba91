# A script that was started twice was refused, and one out of reach lost its steps

**Showed.** While a lone script ran, the same command exited 1. And with `overwrite=True`, an edited script discarded the finished steps of one that was paused on a machine out of reach.

**Found by.** An independent driver of faults, and a review.

**Cause.** A lone script leaves no notes that another could follow. And only the engine asked whether a silent job could be reached, for the step that was running.

**Fix.** The same command now waits until the other has ended, and then goes on as a resume. One that has written a file above its block is still refused, since the other would add to that. A launch that takes over from one out of reach leaves `lead/unheard`. No finished step is discarded until the user removes that, or a step has run.

**Test.** `python/tests/test_second_launch.py`.

**Cost.** It waits for a suspended script too, and says so. A job that was killed outright, and is then edited and run on another machine, takes that `rm` once.
