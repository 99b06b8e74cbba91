# A late host exits 1 from a complete job, if it cannot read the plans just then

**Showed.** A host joined late, lost its view of the state's `plans`, worked to the end, and exited 1 beside a good output. Under
`srun` that fails the step. If the leader's host is struck so, there is no `report.json`, with a warning.

**Cause.** It came with the fix of [storage 7](storage-07-joiner-ignores-its-inputs.md), whose bug was worse. A late host compares its
inputs with the launch's only at the end, and takes any error for a verdict.

**Open.** No fix has been tried. Comparing as the host joins would let an error exclude it instead. The same command exits 0.

**Test.** Expected to fail: `known_issues::launching::a_late_host_that_cannot_read_the_launchs_inputs_at_the_end_exits_as_the_others_do`.
The missing report has none yet.

**Cost.** None.
