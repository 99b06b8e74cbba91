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

**Fix.** 1, for `stream`: a file that is there and unfit is `Damage`, which no missing mount explains, so such a refusal contests the plan.
It does not if every `--input` is a file, since no host can then miss one unawares. At first it did, and one damaged copy stopped all hosts.
2: while storage gives errors, the check of the plan is repeated for as long as the host is a member, and an envoy's listing for 30 s. Both hold the output.
3: a slow planner is excluded only if another host has its mounts. Otherwise the output waits for it, as for any late host. An excluded host whose mounts were not heard on the plan looks at the inputs as it exits.
4: a finished job without a ledger is taken for a wrong mount. 5: the look may go 30 s, and three times as long as the first host's check took, without a sign of progress. The pass then stands, with a warning.

**Open.** 1, for `call`: a lane without its mate may come of a missing mount, and an envoy's failure is only a text, so it contests nothing. Nor does the refusal of a host that joins after the launch.
1, for `stream` with a folder or a list: the refusal contests even if the other hosts have found and read that very file, and counts as a [dispute](new-launch-dispute-forgotten.md).
Hosts would have to compare their listings apart from their plans.
2, for `call`: an envoy whose errors last for over 30 s counts as heard, and the output lacks its lanes without a warning.
3, for `call`: a host that the vote on the plan excludes, as for a read-only state folder, is never asked for its lanes, since only members list.
Planning gives no signs of progress, so a host whose planning outlasts these limits exits 0 too.

**Test.** In `crates/cli/tests/processes/views.rs`: `nor_one_whose_first_looks_fail`, `nor_one_whose_looks_fail_for_over_half_a_minute`, `nor_one_that_must_refuse_a_file_which_only_it_finds` and the three after it, `and_so_is_one_with_a_damaged_copy_of_a_file_that_is_named`,
`a_log_that_is_hidden_as_the_lanes_are_checked_does_not_pass_them`, and `a_later_host_whose_inputs_hang_takes_the_first_ones_word`.
Expected to fail: `known_issues::inputs::lanes_are_missed_if_their_only_host_refuses_one_of_them` and `lanes_are_missed_if_their_only_host_is_excluded_at_the_launch`, and in `known_issues::launching`,
`the_output_waits_for_a_host_with_other_mounts_that_meets_errors_as_it_lists` and `a_host_with_a_damaged_copy_of_a_file_in_a_folder_is_outvoted`.

**Cost.** A host with new mounts whose errors last, or that is slow to plan, delays the output by up to 30 s, or `--suspect-after` if that is longer. One with other mounts and a damaged copy of an input stops a `stream` job that reads a folder or a list.
