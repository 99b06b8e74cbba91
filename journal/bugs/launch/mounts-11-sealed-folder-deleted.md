# A sealed folder that is deleted loses the job

**Showed.** After `rm -r STATE/out` between the seal and the rename, the same command refused for good. Two smaller faults were
near it. A rerun just after `mv` on another machine exited 0, and a leader that woke after the end left a manifest.

**Found by.** The review of mounts, at bc4a6a6.

**Cause.** Nothing told a deleted folder from an output that had been published and moved. The look at the output believed cached
names. A leader that was fenced left its last manifest for a sweep that had been.

**Fix.** An empty file beside the folder announces its rename, and a receipt in `plans` takes over before the clean-up. With
neither, an empty folder is put in its place, which the last check withdraws, so the work is done again. An output counts only if
its parent lists it. A fenced leader deletes its manifest.

**Limit.** A host that wakes after the end, and is killed before it has tidied up, may leave a draft of the report, a manifest or an unfinished file of the output in the state folder, until a rerun deletes it.
A process can be paused between its last check and the call that makes a file, and be killed just after that call. All others have exited by then, so only a call that fails would leave nothing.
The clean-up brings that about for all work, by removing its folders, so the host has to get in ahead of each of its three passes. But the folders of the report and the log must stay, and stay writable for the same account,
which a rerun needs. A draft without a name takes `O_TMPFILE`, which NFS lacks. Expected to fail: `known_issues::ending::a_leader_that_wakes_after_the_end_and_is_killed_leaves_nothing`.

**Test.** `publishing::the_work_is_done_again_if_the_sealed_output_is_deleted_but_not_if_it_was_published`,
`sealing::a_sealed_folder_that_is_deleted_is_made_again`, and `state_folder::a_leader_that_wakes_after_the_end_deletes_its_manifest`.

**Cost.** Two empty files and a sync. On a network file system, a host waits 65 s for its caches before it takes the folder for
deleted.
