# The census left out the leader's table of mounts in a tie

**Showed.** On two hosts with different tables, or three with three, the first got a mount after the start. The output lacked its files, and all exited 0.

**Found by.** A tester of [the census on the leader's host](new-launch-census-cannot-ask-the-leader.md).

**Cause.** The commonest table was the measure and was never asked, and in a tie that is the leader's. If it found more as a control, that only raised the measure.

**Fix.** It is asked too, unless more members have it than any other. The measure is now the count that the controls have passed, and not theirs.
A latecomer that merely lacks inputs must not stop the job, so beside one, the first table is only held to its own first count.

A late mount on one of several hosts with the commonest table is [another bug, which is open](new-launch-all-who-are-asked-lack-a-mount.md).

**Test.** `census::so_is_the_leaders_host_if_no_table_of_mounts_is_the_commonest` and the one after it.

**Cost.** One more table is counted in a tie. Of two hosts with different tables, either can now stop the job by getting more inputs than the other.
