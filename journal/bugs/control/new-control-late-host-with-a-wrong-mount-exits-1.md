# A host that had joined late exited 1 from a complete job, if its log was hidden by then

**Showed.** A mount came over the log on a member that had no need to read it. The others finished, and it exited with that error.

**Found by.** A check of the promises.

**Cause.** A late host checks the inputs at the end, which reads the log. Only an excluded host was allowed to lack a mount there.

**Fix.** One that meets a wrong mount in that check makes an excluded host's check instead.

**Test.** `mounts::so_does_one_that_has_joined_late_and_meets_that_only_at_the_end`.

**Cost.** Like an excluded host, it cannot then tell if a lane was edited since the job listed it.
