# A leader that hangs while it reads the log is never replaced

**Showed.** One read that never returned left the job at "mapping" for good.

**Cause.** The reading was not watched, and a leader looked for no stalls until it had the ledger.

**Fix.** It is watched as a commit, at a milestone of its own, and the vigil looks for stalls ([control
3](control-03-slow-commit-livelock.md)). Readers of earlier epochs still run to their end.

**Test.** `health::tests::a_reading_of_the_log_that_stalls_is_given_up`.

**Cost.** A log that takes over 20 s to read costs one more epoch in half an hour.
