# A host that saw a copy of the state folder resumed the job there

**Showed.** The sound hosts did not find its epoch's record, and resigned. It published in the copy, and all exited 0.
A host on a copy that opened a later epoch left a gap in the true log, which ended the job.

**Cause.** A copy has the same secret, log and inputs, so the hosts agreed on the plan. A member went on from a record
that it had only heard of.

**Fix.** Hosts also vote on a file that the planner makes in the state folder, and those that join a lone launch look
for its plan there. A member opens an epoch only in a log that has the last one's record. If several hosts are excluded,
and no more are left, each must see the plan and the output before it exits 0.

**Open.** If that host starts so long before the others that it launches alone, it announces phases that only its copy has. Those that
join then stop the job, and if none does, it publishes there. It has no second view to hold its own against.
Expected to fail: `known_issues::launching::a_host_that_is_alone_on_a_copy_of_the_state_folder_announces_no_phase`.

**Test.** `a_host_that_sees_a_copy_of_the_state_folder_does_not_launch_there` and the four after it in
`crates/cli/tests/processes/views.rs`.

**Cost.** One round trip and one empty file for each launch of several hosts, and one look-up for each epoch. A host on
a copy that joins a lone launch stops it, with its work saved, unless a third host breaks the tie.
