# A new leader forgets how long the loading has taken

**Showed.** By reading: if the leader is lost late in the loading of the shared files, sound hosts that are some seconds
behind are excluded.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only the leader's node knew for how long the hosts had been loading.

**Fix.** A node that leads for the first time counts from its own first epoch.

**Test.** `judge::tests::nor_does_a_new_leader`.

**Cost.** A node that was restarted just before it leads still counts from its restart.
