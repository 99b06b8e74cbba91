# A host that saw a copy of the state folder resumed the job there

**Showed.** The sound hosts did not find its epoch's record, and resigned. It published in the copy, and all exited 0.

**Cause.** A copy has the same secret, log and inputs, so the hosts agreed on the plan.

**Fix.** They also vote on a file that the planner makes in the state folder. A host that starts on a copy, is not asked, and later
opens an epoch is still not caught.

**Test.** `a_host_that_sees_a_copy_of_the_state_folder_does_not_launch_there` in `crates/cli/tests/processes/views.rs`.

**Cost.** One round trip and one empty file for each launch of several hosts.
