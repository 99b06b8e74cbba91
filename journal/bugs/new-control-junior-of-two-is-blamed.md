# Of two hosts with a failing link, the junior is excluded, whichever end is bad

**Showed.** With two hosts, the leader's link kept failing for a few seconds, and the sound host was excluded.

**Cause.** The leader sees only that the other's reports pause. It takes a third host to tell which end is at fault.

**Open.** No fix was tried. Blaming neither would let the link hold up every wave. The job goes on with one host, its answer
is right, and the junior returns by its trial once the link is sound.

**Test.** `judge::silences::tests::of_two_hosts_the_junior_is_not_blamed_for_a_silence_that_may_be_the_leaders`.

**Cost.** None.
