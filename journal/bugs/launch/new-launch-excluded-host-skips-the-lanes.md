# An excluded host that came late exited 0 though a lane had changed

**Showed.** A lane was added while `call` ran. A host started afterwards, was excluded, and exited 0 with the others. The
output was right for the lanes that the job listed, and lacked the new one.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** An excluded host may lack a mount, so it is [spared the check of a rerun](new-launch-complete-on-hearsay.md).
It compared the plan's inputs, and lanes are not among them.

**Fix.** It also lists the sources, and is refused for a lane that is new or edited. What it cannot find or list says
nothing. Hosts with the same mounts share one such check. A host still ends as the others do once its own check, or the one
that it waits for, has not advanced for 30 s.

**Test.** `nor_if_it_sees_that_a_lane_was_added` and the one after it in `crates/cli/tests/processes/views.rs`, and
`rerun::tests::an_excluded_host_that_waits_for_a_check_sees_it_advance`.

**Cost.** An excluded host that came late exits later, by the time that it takes to list every lane.
