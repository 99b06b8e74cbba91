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

**Fix.** 1 to 3 share a cause: a host that cannot plan or list has no say. So the leader's host takes a *census* beside the work (`host/census`). For each table of mounts but the members' commonest, one host
counts the files in the inputs' folders and patterns (`Job::find_inputs`), be it a member, excluded or waiting to join. That needs no state folder, reads no input and refuses none.
If it finds more than most of three members then do, the job saves its work and stops, and [the next launch must find as much](new-launch-dispute-forgotten.md). An error is no answer, and the output waits for one, within its limit.
Also, 2: while storage gives errors, the check of the plan is repeated for as long as the host is a member, and an envoy's listing for 30 s.
3: a slow planner is excluded only if another host has its mounts. An excluded host whose mounts were not heard on the plan looks at the inputs as it exits.
4: a finished job without a ledger is taken for a wrong mount. 5: the look may go 30 s, and three times as long as the first host's check took, without a sign of progress.

The first fix of 1 had any unfit file contest the plan, so one host with a damaged copy of a file in a folder stopped all. It is now outvoted, and the census tells whether it has more.
Under `--overwrite` that would come after work has been discarded, so there a host that cannot plan counts at once.

A host whose count hangs or fails for longer than the output waits is [another bug, which is open](new-launch-all-who-are-asked-lack-a-mount.md).

**Test.** `crates/cli/tests/processes/census.rs`. In `views.rs`: `nor_one_whose_first_looks_fail`, `nor_one_whose_looks_fail_for_over_half_a_minute`, `nor_one_that_must_refuse_a_file_which_only_it_finds` and the three after it,
`a_log_that_is_hidden_as_the_lanes_are_checked_does_not_pass_them`, and `a_later_host_whose_inputs_hang_takes_the_first_ones_word`.

**Cost.** None if all hosts have the same mounts. Otherwise one host for each of up to 24 tables, and three members, look at every input's size, and again under each new leader. A member repeats that at doubling intervals, and an excluded host for up to a tenth of its time.
A host with mounts of its own delays the output by up to 4 s if it lacks an input, and by 30 s (or `--suspect-after`) if it hangs or is denied one. An exclusion has four more bytes.
