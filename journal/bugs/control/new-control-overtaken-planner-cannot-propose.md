# A member that was still planning an old launch could not propose an epoch

**Showed.** In the simulator, two hosts planned, and the loser joined the winner's launch. When the next epoch fell to it,
the job stood still for 80 s in one seed, and in another it was passed over and excluded.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Its log thread still waited for the votes of hosts that were silent.

**Fix.** That wait ends within a second of entering the epoch that it was for. The host's own planning still runs to its end.

**Test.** `panel::tests::a_planner_that_has_been_overtaken_stops_waiting_for_a_silent_host`.

**Cost.** None.
