# A burst of errors on all hosts got the planning host excluded

**Showed.** In the simulator, a fifth of all calls failed for 3 s. The first host was excluded as slow to plan.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Its retries made it slow, and only the host that overtook it was asked whether storage had been in trouble.

**Fix.** A planner whose own probes have failed lately gives way without asking to be excluded. So does one that has met errors in writing the inputs' names. If neither host's probe
meets an error of any other call, the first is still excluded, and returns by its trial.

**Test.** `membership::tests::a_planner_that_errors_have_held_up_gives_way_and_does_not_ask_to_be_excluded`.

**Cost.** None.
