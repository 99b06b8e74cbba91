# Of two hosts with a failing link, the junior may be excluded, whichever end is bad

**Showed.** With two hosts, the leader's link kept failing for a few seconds, and the sound host was excluded.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The leader sees only that the other's reports pause. It takes a third party to tell which end is at fault.

**Open.** It is mended where the file server can be that party: a silence counts against the leader if its own requests to storage stop at the same moment.
It times those only in a job whose tasks read inputs. If storage has another network, no fix is possible. Whichever of the two ends drops the packets, each host
receives the very same ones. Either exclusion then ends the harm, since the host that is left needs no link, and the reason that is given names both ends.

**Test.** `judge::silences::tests::so_is_one_of_two_that_loses_storage_at_the_same_moment`, and, expected to fail,
`of_two_hosts_the_junior_is_not_blamed_for_a_silence_that_may_be_the_leaders`.

**Cost.** None.
