# A reducer that was given up made the next stall take three times as long

**Showed.** About one seed of the simulator in 1,500 hung. After a reducer had stalled, the next stall in that wave was
waited for 600 s, and not 200 s. The first stall of every later wave got 60 s, or 1,800 s after that.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** When the epoch ended, the step around the hung reducer ended too. That was taken for the reducer's return,
so its 20 s of silence passed for harmless, and later work gets three times the longest harmless silence.

**Fix.** Only a reducer that returns without having been cancelled shows by its end that its silence was harmless.

**Test.** `monitor::tests::the_silence_of_a_reducer_that_was_given_up_was_not_harmless`.

**Cost.** None.
