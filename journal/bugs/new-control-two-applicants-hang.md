# No job starts if calls to the log hang on both of the first two hosts

**Showed.** In a test of membership, the proposals of two hosts never returned, though storage answered their probes. The third never had its turn.

**Cause.** Only [the first applicant gives way](new-control-first-applicant-hangs-in-one-call.md), so that a slow server does not have thousands of hosts plan.

**Open.** No fix was tried. Each further applicant could give way after twice the wait of the one before. Nothing is lost, and the job starts once
either call returns.

**Test.** `membership::tests::the_second_applicant_gives_way_too_if_its_call_hangs`.

**Cost.** None.
