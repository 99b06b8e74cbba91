# The census never had a count from the leader's own host

**Showed.** Every job on two hosts with different tables of mounts waited 30 s at its end. And a mount that only the leader's host got after the start was left out, with status 0.

**Found by.** A tester of the [census](new-launch-sound-host-is-not-heard.md).

**Cause.** That host dialled itself, was refused, and took that for a host that had gone.

**Fix.** It counts directly.

**Test.** `census::or_it_is_the_leaders_host` and the test after it. Both fail if that host dials itself.

**Cost.** None.
