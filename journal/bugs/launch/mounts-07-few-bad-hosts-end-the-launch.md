# One or two hosts with a wrong view ended the launch for all

**Showed.** The first host saw the input folder empty, or the first two could not open the input, or the first could not
under `--overwrite`. Every host exited 1. It is also the `plan` case of `known` 6.

**Found by.** The review of mounts, at bc4a6a6.

**Cause.** A refusal that was no error of I/O counted on one host's word. Any other was passed on a fixed number of
times, and the vote for `--overwrite` used up one of those.

**Fix.** A refusal is a vote like a plan (`launch/panel`). A host that is outvoted leaves the launch to the next,
however many have before it. The same vote confirms what `--overwrite` discards, so its own files of votes are gone.

**Test.** `hosts_that_lack_some_or_all_inputs_stay_out` and
`a_host_that_lacks_the_inputs_does_not_stop_an_overwrite` in `crates/cli/tests/processes/views.rs`.

**Cost.** A real mistake is found by two or three hosts at once, so it is refused no later. If most of the hosts that
are asked lack an input, the launch is refused though another has it.
