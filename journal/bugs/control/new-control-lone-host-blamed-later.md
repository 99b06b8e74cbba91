# A host was excluded for a reducer that it had made good alone

**Showed.** In the simulator, a reducer failed on a job's only member, and then succeeded there. A minute later another host joined, and the first was
excluded, since "work fails there, and succeeds on other hosts".

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A failed reducer counts against its host once the wave has succeeded. Nothing recorded that there had been no other host to run it.

**Fix.** A host that enters an epoch alone marks its reducers' failures so. They still count against the reducer, and no longer against the host.

**Test.** `health::tests::nor_against_one_that_has_made_it_good_alone`.

**Cost.** None.
