# The last member's own fault ends the launch for hosts that are outside it

**Showed.** In the simulator, a sound host was cut off from storage while the only member had lost the mount of the inputs. Both exited 1.

**Cause.** With one member, a task that fails everywhere cannot be told from a bad host. The failure is recorded, and every host passes it on.

**Open.** A wrong mount of the state folder is left unrecorded, so that others take over. Doing so for failed tasks would have each host
that wakes repeat a real failure, and would lose the record of the bad tasks. It was not tried. No saved work is lost.

**Test.** `a_host_that_wakes_takes_over_from_a_last_member_that_could_not_read_its_inputs` in `crates/cli/tests/processes/known_issues/inputs.rs`.

**Cost.** None.
