# The trial of a host that lacked inputs did not tell whether it was mended

**Showed.** A host that was excluded for lacking a folder, and then mended, never returned if an input had been added meanwhile. One that
lacked only lanes returned after ten seconds, though it was not mended.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The trial compared the host's plan with the launch's, and lanes are not in a plan.

**Fix.** A host that finds more inputs than the launch passes if a member now finds the same. One that was outvoted on a listing must also list that one
source, and find what the others did, or more tasks. Listing ten million lanes in each trial would swamp the file server.

**Test.** `one_that_is_mended_returns_though_an_input_has_been_added_meanwhile` and `a_host_that_lacks_some_lanes_stays_excluded_until_it_is_mended`
in `crates/cli/tests/processes/views.rs`.

**Cost.** A trial plans up to three times and lists one source, and a member plans once if the host has found more. A mended host stays out if a lane of that source has been edited or removed meanwhile.
