# After a reducer had hung, a host whose reads hung held the job up for seven minutes

**Showed.** In the simulator, a reducer hung once. Another host's reads then hung as the wave was planned again, and that was waited for twice, for 200 s each time.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Work that has stalled may just be long, and gets ten times as long. That went for every step of the wave, whichever had stalled.

**Fix.** Planning, shuffling, reducing and assembling each count their own stalls. A host that stalls a second time is not given the long wait again. Nor is a reducer, after one stall of other keys.

**Limit.** The same keys get four times as long on the next host. A reducer that is silent for 50 s wherever it runs gives the same reports until then as two hangs, and it must end.
For the same reason only `--task-timeout` ends a call that hangs on every attempt: for any deadline, there is a sound one that waits a second longer.

**Test.** `health::tests::a_reducers_stall_does_not_lengthen_the_wait_for_planning_or_a_shuffle`, `a_stall_does_not_lengthen_the_wait_for_an_unrelated_one`, and `and_as_soon_though_the_same_work_has_stalled_on_another_before`.

**Cost.** A wave that is silent for long in several steps is done again for each of them.
