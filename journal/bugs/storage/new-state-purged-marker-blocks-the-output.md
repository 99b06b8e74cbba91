# A job failed, or could never be finished, once a purge had taken a marker

**Showed.** With `--state` on another file system, the oldest entry of the hidden folder beside the output was deleted. Every launch of the sealed job then blamed the host's mounts, though the output lay sound in staging.
So did a running job as soon as a node or a host started, or if saved files had been purged with the marker of their folder.

**Found by.** A tester of operations.

**Cause.** A folder without its marker was taken for a wrong mount, and only a new launch made the marker again.

**Fix.** A host that finds the folder on the shared mount, and not its marker, makes that again. A client that is only blind to the marker cannot, and still resigns.
A sealed folder needs no marker, since its name has the launch's id.

Before the seal, a node knows the hidden folder by [a file that its launch has made](new-state-old-copy-of-the-hidden-folder.md) in the marker. The first 16 hosts keep open the mount on which they have seen that,
and make it again within a second if it goes (`host/hidden_folder`). A node looks for it for four. Going by the folder's name alone was tried, and let a host publish on an old copy, which looks just the same.
The planner's host holds that mount from the moment in which it makes the file, so it needs no later sight of it.

**Test.** `state_folder::a_sealed_job_is_finished_after_a_purge_has_taken_the_marker_of_the_hidden_folder`, the two after it, and `saved_work::a_running_job_makes_good_a_purge_of_its_packs_and_markers`.
Also `state_folder::a_launch_outlives_a_purge_that_takes_its_sentinel_before_any_host_has_seen_it`.

**Cost.** A thread on each host, and 16 reads of the plan's head an epoch. With `--state` on another file system, 16 opens a second.
