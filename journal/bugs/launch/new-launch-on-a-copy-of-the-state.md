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

A snapshot may keep both, but it is another mount. So the same holds if the folder's mount is not in the tables that the last launch's planners have left (`planning/mounts`).

**Tried first.** Requiring a second host whenever one of a list resumes. That refuses a sound host that is the only one left.

**Limit.** No host can tell a snapshot that is mounted from the same source, and keeps both facts. Take one that is made, block by block, after the job has stopped. It has the original's bytes, inodes and dates, and so any mark that we could leave.
A host that starts alone then gets the same result from each call on either, and must launch on the original. Only a second host can tell, and one that joins stops the job.

**Test.** `a_host_that_sees_a_copy_of_the_state_folder_does_not_launch_there` and the ten after it in
`crates/cli/tests/processes/views.rs`.

**Cost.** One round trip and one empty file for each launch of several hosts, and one look-up for each epoch. A host on
a copy that joins a lone launch stops it, with its work saved, unless a third host breaks the tie.
After the state folder has been moved to another file system, the first launch takes two hosts, or a command for one.
