# A host takes the pass of a rerun that it had no part in

**Showed.** A finished job was run again on two of its three hosts. An input was then edited, and the command was run on the third within 10 s. It exited 0 with the stale output, with `--overwrite` too.
The other two refused.

**Found by** a tester of the promises.

**Cause.** The hosts of a rerun share one check of the inputs (`launch/rerun`). A host that has not signed a round takes its verdict for `VERDICT_LIFE`, since it cannot tell
whether it is late for that run or early for the next.

**Open.** No fix has been tried. If a host took only a check that began after it had started, hosts that start one by one would each plan the job, which is what rounds are there to prevent. Wait 10 s
between two reruns, or run them on the same hosts.

**Test.** Expected to fail: `known_issues::inputs::an_edit_just_after_another_hosts_rerun_is_refused`.

**Cost.** None.
