# Of two hosts with a failing link, the junior may be excluded, whichever end is bad

**Showed.** With two hosts, the leader's link kept failing for a few seconds, and the sound host was excluded.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The leader sees only that the other's reports pause. It takes a third party to tell which end is at fault.

**Fix.** Of two hosts, neither is blamed for a pause in the reports. Whichever end drops the packets, each host receives the very same ones.
We had used the file server as the third party, which held only in jobs whose tasks read inputs, and only if storage shared the link. That rule is gone.

**Test.** `judge::silences::tests::of_two_hosts_the_junior_is_not_blamed_for_a_silence_that_may_be_the_leaders`.

**Cost.** A job on two hosts waits out each pause that is shorter than `--suspect-after`, where it used to go on with half of its cores.
