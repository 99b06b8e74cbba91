# A task that waited for its host's first could not be stopped

**Showed.** If a stop fell between two steps of a Python script, the host's first task never started its engine, and the
others waited five minutes for it.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** They blocked the stop signals before they had found it.

**Fix.** They block them once they have, which is before it has anything to save.

**Test.** `launchers::a_task_can_be_stopped_while_it_waits_for_its_host_s_first`.

**Cost.** None.
