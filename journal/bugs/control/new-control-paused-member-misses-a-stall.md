# A member that had slept through a stall of all storage blamed another for it

**Showed.** The leader's host was paused for most of a stall that just outlasted `--suspect-after`. It excluded a sound host whose probe had yet to return.

**Found by** the author, in the simulator.

**Cause.** None of its own probes had been slow, so it took storage to have been sound all the while.

**Fix.** Only the time since it woke counts as such.

**Test.** `membership::tests::a_member_that_has_slept_through_a_stall_of_all_storage_blames_no_other_for_it`.

**Cost.** Just after a pause of the proposer, a host whose storage alone has stalled stays for up to `--suspect-after` longer.
