# A host that lacks some inputs of a finished job exits 1, though the others exit 0

**Showed.** A finished job was run again on five hosts, two of which lacked half of the input folder. One of those exited 1 with "the job has
changed", and advised `--overwrite`. The other four exited 0. Nothing is lost, but under `srun` that one status fails the step.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** One host checks a finished job's inputs for all (`launch/rerun.rs`). Its refusal binds the others only once a second host has made it
too, but it exits on its own refusal at once. If the second also lacks the mount, all exit 1.

**Fix.** In part. A refusal for a named file that is not found now binds the others only once eight hosts have made it, in turn. The simulator showed two such hosts ending a sound one.
See `rerun::tests::a_few_hosts_that_miss_a_file_end_no_other`. A file that is really gone is looked for six more times.

**Open.** No fix was built. The first host could wait for the second opinion, and yield if it only misses files and the other finds just what was planned.
But two runs look the same. In one, the first host lacks a mount. In the other, the user has removed those files, and the second host still sees them, in
a stale cache or an old copy. The first run needs status 0. In the second the output is out of date, and this refusal is the only sign of that.
So the harmless error is kept.
Such a fix would also need more than the verdicts say now. A host that cannot plan `call` may pass the job by its output alone, and a
changed source is refused for its first difference, which says nothing of the files after it.

**Test.** Expected to fail: `known_issues::launching::a_host_that_lacks_some_inputs_of_a_finished_job_exits_as_the_others_do`.
The second run is in `views::a_host_that_has_found_a_finished_job_changed_does_not_yield_to_one_with_the_old_inputs`.

**Cost.** None. Mend the host's mount or leave the host out, and run the same command again.
