# Errors that were retried got a sound host excluded, and lasting ones got none named

**Showed.** A fifth of all calls failed for 11 s. A host whose proposal they held up was excluded for slow storage. But a host on which alone every call failed was dropped with no reason, and was not in the report.

**Found by** the author, in the simulator and by reading.

**Cause.** Only a failed probe told a host that storage was in trouble, and the errors that its other calls had retried were forgotten. And a host that had errors was never blamed.

**Fix.** The anchor notes each such error. For 30 s the host is then not taken for slow to propose or to plan, and if it leads, no host is for slow to load.
A host is excluded if all its probes have failed for `--suspect-after`, or it is dropped a third time, while the proposer has met no error.
With a `--suspect-after` under 5 s it takes that third time, as for storage that hangs.

**Test.** `membership::tests::nor_for_errors_that_only_its_calls_to_the_log_have_met`, and `a_member_on_which_alone_every_call_to_storage_fails_is_named`.

**Cost.** A host that loads slowly is not found while the leader's host meets errors.
