# A sealed job could never be finished once a purge had taken a marker

**Showed.** With `--state` on another file system, the oldest entry of the hidden folder beside the output was deleted. Every launch then blamed the host's mounts, though the output lay sound in staging.

**Found by.** A tester of operations.

**Cause.** Nothing is read there without the marker. A new launch makes that again, but a sealed job needs none.

**Fix.** A host that sees the sealed folder, whose name has the launch's id, makes the marker again.
A job that is running as it goes may still fail, and the same command resumes it.

**Open.** A purge that takes the marker while the job runs may still fail that launch. That has no test.

**Test.** `state_folder::a_sealed_job_is_finished_after_a_purge_has_taken_the_marker_of_the_hidden_folder`.

**Cost.** Two calls for each host that publishes from a hidden folder.
