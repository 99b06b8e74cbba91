# No job started if one call of the first host to the log never returned

**Showed.** In a test of membership, the second host waited for ever for the first to launch the job.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The first applicant gave way if its planning was slow, or if its probes hung too. One stuck read before or
after the planning is neither.

**Fix.** It also gives way once any request to the log has taken about twice `--suspect-after`. As with slow planning, only
the first does, so that a slow server does not have thousands of hosts plan. If a call of the second hangs too, the job still waits.

**Test.** `membership::tests::the_first_applicant_gives_way_if_one_call_to_the_log_hangs`.

**Cost.** After such a wait two hosts may plan, and the loser joins one epoch later.
