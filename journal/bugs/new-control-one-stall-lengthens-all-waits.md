# After a reducer had hung, a host whose reads hung held the job up for seven minutes

**Showed.** In the simulator, a reducer hung once. Another host's reads then hung as the wave was planned again, and that was waited for twice, for 200 s each time.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Work that has stalled may just be long, and gets ten times as long. That went for every step of the wave, whichever had stalled.

**Fix.** Planning, shuffling, reducing and assembling each count their own stalls. A host that stalls a second time is not given the long wait again. Its first stall [still gets it](new-control-found-by-fresh-seeds.md), after another in the same step.

**Test.** `health::tests::a_reducers_stall_does_not_lengthen_the_wait_for_planning_or_a_shuffle`, and `and_as_soon_though_the_same_work_has_stalled_on_another_before`.

**Cost.** A wave that is silent for long in several steps is done again for each of them.
