# A host that had been paused took the end of a new launch for that of the old

**Showed.** In the simulator, a host was paused as an `--overwrite` began. When it woke after the job, it exited 1 with
"the job has changed", and not 0.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A peer is told of an epoch only once it has said which it has reached, but the end went out on every open
link. So the host checked its command against the last launch that it knew, or against none.

**Fix.** A peer that has never spoken gets the epoch's record just before the end.

**Test.** `membership::tests::a_peer_hears_of_an_epoch_before_its_end`.

**Cost.** One more message to each such peer.
