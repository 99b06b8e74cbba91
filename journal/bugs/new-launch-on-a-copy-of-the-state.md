# A host that saw a copy of the state folder resumed the job there

**Showed.** The sound hosts did not find its epoch's record, and resigned. It published in the copy, and all exited 0.
A host on a copy that opened a later epoch left a gap in the true log, which ended the job.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A copy has the same secret, log and inputs, so the hosts agreed on the plan. A member went on from a record
that it had only heard of.

**Fix.** Hosts also vote on a file that the planner makes in the state folder, and those that join a lone launch look
for its plan there. A member opens an epoch only in a log that has the last one's record. If several hosts are excluded,
and no more are left, each must see the plan and the output before it exits 0.
A launch also records the state folder's inode number, and when the inode of its secret last changed. A host that was started with others, and finds
[both different](new-launch-remount-taken-for-a-copy.md), launches only if a second host shares its folder, and none that is asked has another. Before that, two hosts on a
copy could exclude a sound third, and all exited 0.

**Open.** A lone host cannot know if its folder is the one that the job last ran in, and it is the others that have moved to a copy,
or if the copy keeps either of those, as a snapshot may. No fix is possible. Take a run in which the others have died, so that it must finish, and one in which they have
moved to a copy, and start only after it has ended. They cannot write where it reads, and send it nothing, so each of its calls has the same result in both, and it does the same. Hosts that
join stop the job. Expected to fail:
`known_issues::launching::a_host_that_is_alone_on_a_state_folder_that_the_others_have_left_announces_no_phase`.

Requiring a second host whenever one of a list resumes was tried. It passes that test. But it refuses a sound host that is the only one left, which has done nothing else:
`views::a_lone_host_whose_mount_has_other_inode_numbers_does_not_take_the_folder_for_a_copy` and two more failed. It was not kept.

**Test.** `a_host_that_sees_a_copy_of_the_state_folder_does_not_launch_there` and the nine after it in
`crates/cli/tests/processes/views.rs`.

**Cost.** One round trip and one empty file for each launch of several hosts, and one look-up for each epoch. A host on
a copy that joins a lone launch stops it, with its work saved, unless a third host breaks the tie.
After the state folder has been moved to another file system, the first launch takes two hosts, or a command for one.
