# An excluded host that came late exits 0 though a lane has changed

**Showed.** A lane was added while `call` ran. A host started afterwards, was excluded, and exited 0 with the others. The
output is right for the lanes that the job listed, and lacks the new one. A rerun is refused, and names it.

**Cause.** An excluded host may lack a mount, so it is [spared the check of a rerun](new-launch-complete-on-hearsay.md).
It compares the plan's inputs, and lanes are not among them.

**Open.** No fix has been tried. The check of the lanes refuses one that has vanished, so as it is it would fail every
host that lacks a mount. It needs a form that reports only new and edited lanes, and one host to make it for all.

**Test.** `an_excluded_host_that_started_after_a_lane_was_added_does_not_take_the_output_for_its_own` in
`crates/cli/tests/processes/known_issues/inputs.rs`.

**Cost.** None.
