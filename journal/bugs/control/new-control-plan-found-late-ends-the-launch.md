# A mount that was mended as its host checked the plan ended the launch

**Showed.** In the simulator, one of two hosts saw a copy of the state folder for four seconds. Both exited 1: one had found the inputs, and the other "the folder plans".

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host that misses the plan's file looks again, to say what it sees instead. If it then found the file, that was its vote.

**Fix.** It goes on to plan the job.

**Test.** `views::a_host_that_finds_the_plan_only_at_its_last_look_agrees_with_it`.

**Cost.** None.
