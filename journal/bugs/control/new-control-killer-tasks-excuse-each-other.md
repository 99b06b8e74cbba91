# Several tasks that each take down their host take down all

**Showed.** Three such tasks cost all 24 hosts, and none was named.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A loss counts against a task only if it was unlikely at the rate at which other hosts are lost. Each task's
victims were part of that rate for the others.

**Fix.** While the suspects that have lost a host are at most a quarter as many as the hosts, the victims of all of them
are left out of the rate.

**Test.** `health::tests::the_victims_of_one_task_do_not_excuse_another`.

**Cost.** None. Each such task costs its own six hosts or so.
