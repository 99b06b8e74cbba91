# One host's wrong mount ended the launch for hosts that were paused or held up

**Showed.** In a test of membership, a host could not plan for want of an input while the other was paused. It sent its refusal to that one too.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host that gets no other's vote cannot tell its own missing mount from a mistake in the command, and passed its verdict on to hosts that had never looked.

**Fix.** Such a host ends alone, and the others try for themselves. They do so together, so a real mistake is then confirmed by a vote, and ends all.
A host that has heard of the failure accepts it only once its own storage has not answered for 15 minutes, so that it does not hold the allocation for ever.
That was at first three times `--suspect-after`, for which the simulator needed an excuse.

**Test.** `membership::tests::a_host_that_cannot_launch_ends_no_other`, and `a_failure_that_one_host_has_met_alone_ends_another_only_if_storage_never_lets_it_try`.

**Cost.** A new message between hosts. Hosts that wake after a lone refusal take a few seconds, or `--start-wait`, to repeat it. Eight hosts that fail in turn still end all.
