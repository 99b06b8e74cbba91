# A sound host was excluded when storage was slow or failing for all

**Showed.** In one seed of 3,000 (1027, at b8ec584), a sound host was excluded for slow storage. The answer was right. In another, the server failed
a fifth of all calls, but by chance none of one host's probes, and that host excluded the other.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A member that does not open the next epoch in time is passed over, and blamed for its storage. The first had been overtaken as a planner, and its
log thread was still in a sync that took 12 s on every host. The second was repeating calls that had failed. Each knew that, and had no other reason to speak.

**Fix.** Once an epoch is called for, the first few members say if either holds. They are still passed over, but are not excluded, and rejoin at once.

**Test.** `membership::tests::a_member_that_is_passed_over_is_not_blamed_for_errors_or_for_a_plan_that_was_overtaken`.

**Cost.** One more flag in a notice. A host that really is sick in one of these ways is named later, by its work.
