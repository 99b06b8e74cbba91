# A late host exited 1 from a complete job, if it could not read the plans just then

**Showed.** A host joined late, lost its view of the state's `plans`, worked to the end, and exited 1 beside a good output. Under
`srun` that fails the step. If the leader's host was struck so, there was no `report.json`, with a warning.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** It came with the fix of [storage 7](../storage/storage-07-joiner-ignores-its-inputs.md), whose bug was worse. A late host compares its
inputs with the launch's at the end, and needed a file for that. So did the report, for the inputs' size.

**Fix.** The launch's record, which every host has in memory, holds the digest of its inputs and their size. The file is
read only to name what differs, and for `provenance.json`. The check for hidden edits came to need the file again, until
the digest covered the inputs' identities too.

The state's `provenance.json` is written all the same, with the version, the command and the settings. Its `omissions` say why inputs are not listed.
The list may have millions of entries, so the leader does not hold it. `call` has its own in the output, made from each sample's evidence and sealed with the rest.

**Test.** `a_late_host_that_cannot_read_the_launchs_inputs_at_the_end_exits_as_the_others_do`, the one after it, and
`a_leader_that_cannot_read_the_plan_at_the_end_still_writes_the_provenance`, in `crates/cli/tests/processes/views.rs`.

**Cost.** Two numbers in the launch's record.
