# More ways in which the only host with a mount is not heard

**Showed.** In each of the first four, the output lacked that mount's files or was stale, and all hosts exited 0.

1. A file in that mount must be refused, such as a truncated `.gz`. The host is excluded.
2. Its storage gives errors for a second as the job starts. It stays a member, and is not asked again.
3. It is the first host, and is excluded for planning slowly. For `call`, any exclusion at the launch will do.
4. A wrong mount hides the log from the host that checks a finished `call` job, after its first look. It compares the lanes with nothing.
5. The rerun of a finished job does not exit on a host whose [second look](new-launch-rerun-passed-by-a-blind-host.md) hangs. That came with the second look.

**Found by** a tester of the fixes for [hosts that lack a mount](new-launch-all-who-are-asked-lack-a-mount.md).

**Cause.** 1: a refusal has a `Coverage` only if the job has changed. 2: a failed check of the plan is repeated only in the next epoch, and an envoy that fails twice counts as heard.
3: the output waits for no excluded host. 4: `check_sources` takes an empty log for no saved work. 5: the look has no limit.

**Fix.** 2, for the plan: the check is repeated for 30 s while storage gives errors, and holds the output. 4: a finished job without a ledger is taken for a wrong mount.

**Open.** No fix has been tried for the rest. 1: a refusal that no missing mount can cause should contest. 2, for lanes: an envoy's error should leave it a last call, after a pause. 3: an excluded host whose table was never
heard should count as late. 5: a limit needs signs of progress from planning, or it would pass a stale output.

**Test.** `nor_one_whose_first_looks_fail` and `a_log_that_is_hidden_as_the_lanes_are_checked_does_not_pass_them`, in `crates/cli/tests/processes/views.rs`.
Expected to fail: `known_issues::inputs::a_folder_is_missed_if_its_only_host_refuses_a_file_in_it`, and
`known_issues::launching::the_output_waits_for_a_host_with_other_mounts_that_is_excluded_for_planning_slowly` with the two after it.

**Cost.** A host with new mounts whose errors last delays the output by up to 30 s.
