# One host whose writes failed half of the time failed the job for all

**Showed.** Every second write failed on one host of four. All exited 1 after three epochs.

**Found by** a tester of the engine.

**Cause.** The host passed its own check, which repeats each call until it works. The judge left errors of storage to that check, and the third was fatal.

**Fix.** While such errors are on only a few hosts, the work gets six tries. A host whose errors have ended four epochs is excluded, unless more than a few hosts have met errors lately.
A mount that was read-only now and then did the same, so that error counts as an I/O error too.

**Test.** `health::tests::a_host_whose_saves_keep_failing_is_excluded_unless_others_meet_errors_too`, `sick_hosts::a_host_whose_mount_is_read_only_now_and_then_ends_no_other_host`.

**Cost.** Three more epochs before an I/O error on one host fails a job. Such a host passes its trial and returns, ever less often.
