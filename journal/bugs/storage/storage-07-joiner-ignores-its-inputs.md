# A host joined a launch of other inputs, and exited 0

**Showed.** A command with another `--input` or `--samples`, or one started after an input was edited, joined a host of
the earlier run and took its output for its own.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** A joiner compared only the settings, which do not name the inputs.

**Fix.** A launch records the options that name its inputs (`Job::input_options`), and a host with others is refused. A
host that found the launch in the log at its start makes the check of a rerun before it exits 0. One that has been
excluded from the work [checks less](../launch/new-launch-complete-on-hearsay.md).

**Test.** `a_host_that_was_given_other_inputs_does_not_join` and
`a_host_that_started_after_an_input_was_edited_does_not_take_the_output_for_its_own` in
`crates/cli/tests/processes/views.rs`.

**Cost.** If hosts were started in mid-job, one of them looks at every input again at the end, and they exit that much
later. They exit 1 if inputs have been removed meanwhile, as a rerun would. The launch's record has one more field.
