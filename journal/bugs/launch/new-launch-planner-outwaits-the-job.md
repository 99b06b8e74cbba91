# A planner that had been cut off waited long after the job was complete

**Showed.** A host was cut from its peers and from storage as it planned. The others finished. Once healed, it waited about twice as long again as the cut had lasted.

**Found by** a tester of the promises.

**Cause.** Its voters' answers were lost in the cut. It gives them three times as long as its own look took, which included the cut, and it stopped waiting only on entering another host's epoch.

**Fix.** After five seconds of planning, it also looks in the log each second for an epoch that has opened meanwhile.

**Test.** `views::a_planner_that_awaits_a_silent_host_notices_that_the_job_has_been_finished_without_it`.

**Cost.** A few reads a second on one host, while it awaits a slow voter.
