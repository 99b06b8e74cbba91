# A host takes the pass of a rerun that it had no part in

**Showed.** A finished job was run again on two of its three hosts. An input was then edited, and the command was run on the third within 10 s. It exited 0 with the stale output, with `--overwrite` too.
The other two refused.

**Found by** a tester of the promises.

**Cause.** The hosts of a rerun share one check of the inputs (`launch/rerun`). A host that has not signed a round takes its verdict for `VERDICT_LIFE`, since it cannot tell
whether it is late for that run or early for the next.

**Fix.** A host still takes such a pass, but no verdict on the [second look](new-launch-rerun-passed-by-a-blind-host.md) that was there before it came. It starts another, or joins one that is under way.
If it has the passer's mounts, that look is the whole check, so it also refuses an input that has been removed.

**Open.** On a host with other mounts, a removed input looks like a missing mount, which [should not fail a rerun](new-launch-rerun-refused-on-one-host.md). A host with the same mounts whose look hangs or fails takes the pass, with a warning,
as a sick host must not fail a rerun either. Wait 10 s between two reruns, or run them on the same hosts.

**Test.** `views::a_change_just_after_other_hosts_have_run_the_job_again_is_refused`.
Expected to fail: `known_issues::inputs::a_removal_just_after_a_rerun_is_refused_by_a_host_with_other_mounts` and the one after it.

**Cost.** For as long as the hosts of a rerun keep coming, one look follows another, for each of up to eight tables of mounts. A late host that lacks some inputs, though its table is the passer's, now exits 1.
