# The only host left did not take over while its trial hung

**Showed.** An excluded host's trial never returned, and the last member died. The job stood still until the trial's limit of half an hour.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Nodes on trial were not counted among the host's nodes, and a host that lacks some does not apply.

**Fix.** They count. If the host then takes over, it replaces them, as it already did when a trial had begun after it applied.

**Test.** `sick_hosts::an_excluded_host_whose_trial_hangs_takes_over_when_the_last_member_dies`.

**Cost.** A takeover during a trial takes one more epoch.
