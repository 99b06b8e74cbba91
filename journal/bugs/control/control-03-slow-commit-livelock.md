# A commit that takes over 20 s is redone for ever, and every leader is excluded

**Showed.** With each `fsync` of a manifest at 12 s: 68 epochs, 36 exclusions and no output.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** Only the leader commits, so a second stall was always a relapse and got no more time. Two stalls of any
commits excluded it, and only its host knew of them.

**Fix.** A commit that stalls again gets ten times as long. A leader is excluded only for two stalls of the same commit,
and only the first leader is. The next two hosts keep copies of what the leader finds. A node whose last two commits, or
saves, were both slow is allowed three times that.

**Test.** `health::tests::a_commit_that_stalls_again_gets_four_times_as_long_and_costs_a_leader_only_at_its_second_stall`,
`stalls_of_different_commits_do_not_add_up`. The factor has since become four, and a second leader can be excluded too.

**Cost.** A leader whose commits hang, though it can open epochs, goes after 220 s and not 40. A commit of over 200 s
everywhere costs one sound leader, which returns. A new command, and a new field in reports.
