# A host that could not remove its probe failed its trial

**Showed.** In the simulator, a passing error made a sound host seem unable to use the state folder.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A chore's file and its folder had one name. If the file could not be removed, the folder could not be made.

**Fix.** They have two.

**Test.** `sick_hosts::a_probe_that_cannot_be_removed_fails_no_trial`.

**Cost.** None.
