# A leader that hangs while it reads the log is never replaced

**Showed.** One read that never returned left the job at "mapping" for good.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** The reading was not watched, and a leader looked for no stalls until it had the ledger.

**Fix.** It is watched as a commit, at a milestone of its own, and the vigil looks for stalls ([control
3](control-03-slow-commit-livelock.md)). A reader whose epoch has ended stops at its next batch of records, so that readers do not pile up.

**Test.** `health::tests::a_reading_of_the_log_that_stalls_is_given_up`, and
`commit_log::tests::a_reading_that_is_no_longer_wanted_ends`.

**Cost.** A log that takes over 20 s to read costs one more epoch in half an hour.
