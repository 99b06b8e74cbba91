# The second member was passed over before it had had its turn

**Showed.** The first member failed to open an epoch, and then fell silent. The second and the third proposed at the same moment. The third won, and excluded the second for slow storage.

**Found by** the author, in the simulator.

**Cause.** The time that had been spent in waiting for the first counted against whoever was first by then.

**Fix.** It starts again when the member that is first in line is accused. That happens at most once for each.

**Test.** `membership::tests::the_second_member_has_its_whole_turn_though_the_first_is_lost_late_in_its_own`.

**Cost.** If the second hangs too, the third waits up to one turn longer: about twice `--suspect-after`.
