# Hosts are drained for good after a failure that has passed

**Showed.** Tasks failed once on each host while a new leader read the log. Every thread then stayed idle.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** A host said only once that it had recovered, and a leader could miss that. The trial that followed was no
news to the host, and the drain had no limit.

**Fix.** A trial that is passed is always reported, and a drain ends a minute after the last failure.

**Test.** `attempt_history::tests::a_trial_that_is_passed_is_news_though_the_host_had_recovered_before`.

**Cost.** None.
