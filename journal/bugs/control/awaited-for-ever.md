# Lasting errors in the log, and a commit that hangs, were awaited for ever

**Showed.** With every sync in the state folder failing, hosts printed "trying again" without end. A commit whose read never returned was made again for ever, with four times the wait each time.

**Found by.** A review of the fixes for [outside faults](../../outside-faults.md).

**Cause.** Both were taken for an outage, and those had no limit.

**Fix.** One duration, `timing::ENDLESS`, of 15 minutes. A host whose log has given only errors for that long takes it for unusable, and steps down or fails.
A step, save or commit that has stalled three times, and then for that long, fails the launch with its name. Storage that does not answer at all is still awaited, and a call into the job may take any time.

**Test.** `conduct::tests::errors_of_the_log_are_waited_out_for_a_quarter_of_an_hour`, `health::tests::a_commit_that_hangs_however_long_it_is_given_ends_the_launch`, and
`outside_faults::a_commit_outlasts_a_longer_outage_if_the_log_has_it_too`.

**Cost.** After a longer outage of that kind, the same command must be run again. No saved work is lost.
