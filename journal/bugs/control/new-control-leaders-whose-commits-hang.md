# A second leader whose commits hung was never replaced

**Showed.** On the first two hosts of five, writes in `manifests` never returned. The first was excluded after 220 s, and the second never.

**Found by.** A check of the promises.

**Cause.** Only the leader commits, so the judge has nothing to compare it with. Lest [slow commits](control-03-slow-commit-livelock.md) cost every leader, it excluded only one for them.

**Fix.** While a commit is silent, the leader's host tries each of the job's folders, as it does after an error. It resigns if that hangs for 30 s three times, while a witness does the same within 5 s in between.

A hang that this check does not meet, as of one file's name, looks like a commit that is long on every host. So every leader is now excluded at its second stall, and the next starts with as long as that one last had: 20 and 80 s, then 80 and 320 s.
A long commit thus ends after a few leaders.

**Test.** `sick_hosts::leaders_whose_commits_hang_are_excluded_one_after_another`, and `health::tests::a_second_leader_whose_commit_keeps_stalling_is_excluded_too`.

**Cost.** Each such leader holds the job for about 100 s. A commit that is silent for long has one host write a probe every 10 s.
