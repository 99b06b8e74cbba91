# An outsider that could not publish waited for ever for members that had exited

**Showed.** A stray file failed the job while an excluded host was cut off. That host then said "trying again" for good.

**Found by** the author, in the simulator.

**Cause.** It waits for the members' word while it has a link to one. It had missed their farewell, and an idle link never breaks.

**Fix.** An outsider sends a heartbeat on its open links whenever storage fails it.

**Test.** `membership::tests::an_outsider_that_storage_fails_does_not_leave_its_links_idle`.

**Cost.** A few small messages for each such error.
