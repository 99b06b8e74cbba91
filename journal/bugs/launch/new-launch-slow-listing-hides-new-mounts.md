# A host with new mounts passed for heard if a listing was slow

**Showed.** In a test of the planner, a host joined that found more lanes than had been listed, and a source took over 20 s to list.
The job went on without those lanes. If that host answered first instead, lanes that had only been added meanwhile stopped the job.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** It came with [the second listing for a late table of mounts](new-launch-all-who-are-asked-lack-a-mount.md). The new host was asked in the place
of the slow one, and the first of the two answers ended the inquiry. The same held for the review of what one host had listed alone.

**Fix.** Both are waited for, as envoys are.

**Test.** None now. Its tests went with the second listing for a late table of mounts, when [names were frozen](../../frozen-names.md).
`views::a_host_that_joins_with_other_mounts_stops_the_job_only_if_they_give_it_more_lanes` has the late host, but no slow listing.

**Cost.** The output waits for the slower of the two, until it is given up as an envoy would be.
