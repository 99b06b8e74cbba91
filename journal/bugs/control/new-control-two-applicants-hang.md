# No job started if calls to the log hung on both of the first two hosts

**Showed.** In a test of membership, the proposals of two hosts never returned, though storage answered their probes. The third never had its turn.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only [the first applicant gave way](new-control-first-applicant-hangs-in-one-call.md), so that a slow server would not have thousands of hosts plan.

**Fix.** Each applicant gives way, after twice the wait of the one before.

**Test.** `membership::tests::the_second_applicant_gives_way_too_if_its_call_hangs`.

**Cost.** If planning is slow everywhere, one more host plans each time that its duration doubles: about six in a quarter of an hour.
