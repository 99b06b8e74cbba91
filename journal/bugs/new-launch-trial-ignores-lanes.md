# The trial of a host that lacked inputs did not tell whether it was mended

**Showed.** A host that was excluded for lacking a folder, and then mended, never returned if an input had been added meanwhile. One that
lacked only lanes returned after ten seconds, though it was not mended.

**Cause.** The trial compared the host's plan with the launch's, and lanes are not in a plan.

**Open.** The first is mended: a host that finds more inputs than the launch passes if a member now finds the same. The second has no
fix yet. Listing ten million lanes in each trial would swamp the file server, so the trial would have to name the source that the host was outvoted on.
No lane is lost, since listings are committed by then, and the host's tasks are done elsewhere when they fail.

**Test.** `one_that_is_mended_returns_though_an_input_has_been_added_meanwhile` in `crates/cli/tests/processes/views.rs`. Expected to fail:
`known_issues::launching::a_host_that_lacks_some_lanes_stays_excluded`.

**Cost.** A trial that fails plans twice, and a member plans once if the host has found more.
