# A short save made a hung reducer look alive

**Showed.** In the simulator, a reducer hung, and its node saved 40 s later. The reducer was not given up after its 200 s.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Bytes to or from storage show that a reducer is at work, unless a task or a save is running. But they are noted
with the next report, and the save had ended by then. So the reducer's silence began anew, and its 40 s [passed for harmless](new-control-stall-taken-for-harmless.md).

**Fix.** Bytes do not count for a reducer within a second of a task's or a save's end either.

**Test.** `monitor::tests::the_bytes_of_a_save_that_has_just_ended_are_not_a_reducers`.

**Cost.** None.
