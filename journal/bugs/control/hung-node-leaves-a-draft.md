# A node that hung or was killed left a draft in a finished job's state folder

**Showed.** After a leader's writes had hung, `used/launch-ID/first-map.uses.NUMBER` stayed.

**Found by** an independent test.

**Cause.** The last clean-up keeps the launch's own table of used files, and did not look into its folder.

**Fix.** It deletes the drafts there.

**Test.** `outside_faults::a_node_that_is_killed_as_it_writes_that_table_leaves_no_draft`.

**Cost.** One listing.
