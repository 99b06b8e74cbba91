# A job failed, or could never be finished, once a purge had taken a marker

**Showed.** With `--state` on another file system, the oldest entry of the hidden folder beside the output was deleted. Every launch of the sealed job then blamed the host's mounts, though the output lay sound in staging.
So did a running job as soon as a node or a host started, or if saved files had been purged with the marker of their folder.

**Found by.** A tester of operations.

**Cause.** A folder without its marker was taken for a wrong mount, and only a new launch made the marker again.

**Fix.** A host that finds the folder on the shared mount, and not its marker, makes that again. A client that is only blind to the marker cannot, and still resigns.
The hidden folder is its own witness of the right mount: whoever makes one makes its marker too.

**Test.** `state_folder::a_sealed_job_is_finished_after_a_purge_has_taken_the_marker_of_the_hidden_folder`, the two after it, and `saved_work::a_running_job_makes_good_a_purge_of_its_packs_and_markers`.

**Cost.** None while the markers are there.
