# A launch that stopped because the hosts saw different files is forgotten

**Showed.** Two hosts of three lacked a mount, so the job stopped and named both views. The same command on those two alone then left that mount's files out, and exited 0.

**Found by** a tester of the engine.

**Cause.** Each launch votes afresh, and nothing stores what an outnumbered host has found. So this is a case of [all hosts lacking a mount](new-launch-all-who-are-asked-lack-a-mount.md).

**Open.** No fix has been tried. The first launch exits 1, which the batch script does not requeue, so the second is somebody's choice. It looks just like one
after the user has taken away a mount that was one too many, and so a fix has to ask. The stopped launch could store the larger view's `Coverage`, for the plan or for the source,
and a later one that finds less would be refused without `--overwrite`, as for a file that has vanished.

**Test.** Expected to fail: `known_issues::inputs::a_folder_is_missed_by_a_launch_without_the_host_that_has_stopped_the_last_one`.

**Cost.** None. Mend the mounts that the error names, and do not just leave out the host that finds more.
