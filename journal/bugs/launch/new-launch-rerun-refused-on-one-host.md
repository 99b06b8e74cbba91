# A host that lacks some inputs of a finished job exits 1, though the others exit 0

**Showed.** A finished job was run again on five hosts, two of which lacked half of the input folder. One of those exited 1 with "the job has
changed", and advised `--overwrite`. The other four exited 0. Nothing is lost, but under `srun` that one status fails the step.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** One host checks a finished job's inputs for all (`launch/rerun.rs`). Its refusal binds the others only once a second host has made it
too, but it exits on its own refusal at once. If the second also lacks the mount, all exit 1.

**Fix.** A refusal for a named file that is not found now binds the others only once eight hosts have made it, in turn. The simulator showed two such hosts ending a sound one.
See `rerun::tests::a_few_hosts_that_miss_a_file_end_no_other`. A file that is really gone is looked for six more times.

A host that misses files where it has [another mount than the job had](rerun-blind-host-passes-stale-output.md) now waits for the others' verdict. One with the job's own mounts does not yield: the user may have removed those files, and the other host may see an old copy.

**Test.** `views::a_host_that_lacks_some_inputs_of_a_finished_job_exits_as_the_others_do`, and `a_host_that_has_found_a_finished_job_changed_does_not_yield_to_one_with_the_old_inputs`.

**Cost.** If no other host comes, the refusal takes `--start-wait`.
