# A host exited 0 on the word of others, though it could see that the job was another

**Showed.** A host started after an input was edited, was excluded, and exited 0 with the old output. Another was still
checking a lone plan, which lacked a folder, when the job ended, and exited 0 too.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** An excluded host skipped the last check of the inputs, since it may not see them. A check that had not ended
counted as passed.

**Fix.** A host that has not confirmed a lone plan checks the inputs and the output before it exits. An excluded host
goes by the plan's inputs that it can find, since no missing mount adds or edits one. So it does [by the
lanes](new-launch-excluded-host-skips-the-lanes.md).

**Test.** `but_not_if_it_sees_that_an_input_was_edited` and
`a_lone_plan_with_a_marker_gives_no_output_if_its_check_outlasts_the_job` in `crates/cli/tests/processes/views.rs`. In the second, the job now stops before it has an output.

**Cost.** After a lone plan one host looks at every input again at the end. An excluded host that came late plans once
more, and waits for that for 30 s at most.
