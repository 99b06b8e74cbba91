# The old bugs' scripts, under the two new contracts

The reviews of bc4a6a6 and 96c0ee4b left 253 scripts that reproduce [their bugs](bugs/README.md), and those of d638dbd3 left 38 more.
One that passed at d638dbd3 must still pass, or be refused by a new contract: evidence is pinned and a delivery is written once, or a task writes only into its own folders and a Python job has one driver.

All 291 were run once, on a build of 8a0c0d6c. Twelve ran at a time on six cores, while the machine's load rose from 90 to 400.
**That build is older than the release.** It lacks the deletion of the tracking of tasks' changes (4a88550f), and the later repairs of the caller, of `pin` and of teams.

| Scripts | Right | Wrong | Fault not set up |
| --- | --- | --- | --- |
| The 253 of bc4a6a6 and 96c0ee4b | 197 | 2 | 54 |
| The 38 of d638dbd3 | 28 | 5 | 5 |

Of the 66 that were not right, 44 meet a new contract, 11 failed at d638dbd3 too, two ran out of time, and nine lacked a tool.
**None showed a regression under the default options.** But [five give a wrong answer](#wrong-again-with-host_path) once they take the way out that the refusal offers, and [some have no verdict](#what-this-does-not-show).

## Refused by a new contract

Where it was cheap, a copy of the script did what the refusal says, to see whether the old bug is still mended.

### A task writes outside its folders, and the copy is right

Most of these steer their tasks by files. The copy gives those as host paths, except in `python-stale-between-steps`, which writes in `logstep.out()`.

| Folder | Scripts |
| --- | --- |
| `clients-2` | `python-late-host-deletes-next-chunks`, `python-late-host-deletes-results` |
| `control` | `poison-reducer`, `slow-poison-task` |
| `flaky` | `heartbeat-lock-keeps-leader`, `leader-writes-never-return`, `lone-slow-write-never-judged`, `slow-killer-task-takes-every-host` |
| `jobs` | `python-input-replaced-midway`, `python-mended-input-loses-work`, `python-resume-refused-after-lost-host`, `python-resume-refused-after-update`, `python-stale-between-steps` |
| `known` | `hidden-error-discards-job` |
| `security` | `cleanup-follows-links`, `foreign-staging-folder`, `node-port-taken`, `python-worker-socket-takeover` |
| `storage` | `joiner-ignores-its-inputs`, `missing-log-record-hangs`, `old-job-writes-into-new-state`, `overwrite-takes-users-file` |

### Wrong again with `host_path`

The fence stops these five scripts of `clients-2` before any harm. Its message ends by offering `host_path` "at your own risk". With that, each gives its old wrong answer, with status 0.
So a script that was upgraded in this way was less safe than before. [That has since been mended](python-host-paths.md).

| Script | With `host_path` | Unchanged, at d638dbd3 |
| --- | --- | --- |
| `python-rerun-empties-merged-file` | A rerun of the finished script leaves 0 rows of 12 | Right |
| `python-resume-empties-merged-file` | A resume leaves 0 rows of 12 | Refused, and nothing is lost |
| `python-resume-reads-later-rounds-files` | Sums of 28, 28 and 36, for 12, 24 and 36 | Refused |
| `python-overwrite-redoes-step-on-rewritten-files` | 221 for 21 | Refused |
| `python-leaving-host-deletes-scratch` | A third host gets SIGTERM, and its `finally` removes the shared folder. The others find 0 files of 12 | Right |

### The other refusals

| Scripts | What stops them | The copy |
| --- | --- | --- |
| `stress`: `h-python-retry-uses-half-a-shared-file`, `h-stream-retry-uses-half-a-shared-file`, `j-resume-empties-the-tasks-log`, `j-resume-loses-chunks-in-tmp` | The fence, which is their fix | None was needed |
| `storage/old-output-taken-for-new` | The fence | The output is the new one. The script still fails, since its rerun with `--overwrite` maps a finished job again. The limits of d638dbd3 say that it always does, but the script was not run there |
| `control/stale-failures-fail-job` | The fence | No verdict: under the load, its fault missed the moment |
| `security/same-address-link-forged` | The fence | No verdict: it was stopped unfinished |
| `jobs/stream-daemon-hangs` | An attempt lasts until its last process has ended. The script gives up after 30 s | The job fails after 86 s, which is four attempts, and names the idle `sleep`. d638dbd3 ended with status 0 |
| `clients-2`: `python-new-first-host-appends-again`, `python-new-first-host-writes-to-memory`, `python-other-host-reads-back-later-version`, `python-woken-first-host-spoils-file` | The one driver is lost, and the others exit with 75 | Right, once the same command is run again |
| `operator`: `overwrite-reverts-to-stale-reuse`, `release-ignores-corrected-batch` | The reads are gone | Right, with pinned sheets |
| `operator/withdrawal-recipe-picks-wrong-people` | It runs the guide's line, which is now `logstep pin` | Right, with the program on the `PATH` |
| `design/undo-leaves-delivered-replaced`, `operator-2/undo-leaves-replaced-deliveries` | The `--overwrite` is refused, so there is nothing to undo | Right: the earlier command finishes |

## Failing at d638dbd3 too

| Scripts | Now |
| --- | --- |
| `control/stop-without-saving`, `flaky/slow-host-held-against-itself` | [Adapted copies](replaced-tests.md#the-reviews-scripts) are right |
| `control/drained-for-ever` | A copy with host paths was at 149 of 400 tasks, and advancing, when its 120 s ran out. That counts as wrong. A longer run was stopped unfinished |
| `jobs/python-stranger-takes-worker-socket`, `large-inputs/alt-list-missed`, `storage/script-read-error-discards-work` | They meet no fault, and no copy was run |
| `stress/g-one-host-misreads-plain-fastq` | Still wrong, and [outside the failures that are survived](../docs/limits.md) |
| `stress`: `j-resume-empties-a-merged-file`, `j-resume-erases-the-backup`, `j-resume-splits-a-run-folder` | Still wrong by their own test. Plain Python does the same if it is killed there and run again, which is now the contract. `test_so_does_one_that_harms_its_own_files_if_it_is_run_again` shows that for all three |
| `reports/foreign-reads-give-false-heterozygotes` | Still wrong: 3 false calls pass, and the script allows 2. At d638dbd3, 20 did. The caller has changed since this build |

## Load, or a missing tool

| Scripts | Why |
| --- | --- |
| `jobs/python-thread-closes-file` | Too slow for its 40 s, as d638dbd3 was under the same load. Given longer, it is right after 107 s |
| `known/churn-blames-long-task` | It counts as wrong: after 28 kills it had saved 603 of 1,000 tasks, and was still saving, when the script ended it. Load is the likely cause, but the reruns on both builds were stopped unfinished |
| `manuals`: `no-blocks-hides-an-edit`, `no-blocks-keeps-swapped-patients`, `tape-is-recalled` | No headers of libfuse3 |
| `operator-2`: `upgrade-discards-campaign-with-library-column`, `upgrade-resume-mixes-two-versions`, `upgrade-trust-dates-does-not-help` | No build of 74314151 |
| `sites-2/two-mpiexec-jobs-on-one-host`, `sites-2/memory-high-hangs-the-job`, `manuals/bio2zarr-local-alleles` | No MPICH, no guest with cgroup v2, and no `vcf2zarr` |

Under that load, 40 tasks of `cat` took 9.2 and 6.8 s, against 6.7 and 6.3 s for d638dbd3 beside them. So the slowness was mostly the machine's.

## Six scripts that tests have replaced

These no longer meet their fault. For each, the fix was undone in today's code, and the test was seen to fail. It passes with the fix.

| Script | Its test | What was undone | The test then |
| --- | --- | --- | --- |
| `drained-for-ever` | `attempt_history::tests::a_trial_that_is_passed_is_news_though_the_host_had_recovered_before` | A passed trial is reported | Fails |
| | `health::tests::a_host_takes_tasks_again_if_those_that_it_failed_never_end_elsewhere` | A drain ends after a minute | Fails. The script needs both undone |
| `stop-without-saving` | New: `startup::tests::a_leader_without_the_plan_stops_only_once_no_node_can_have_a_task_to_save` | Such a leader awaits all reports | Fails |
| `slow-host-held-against-itself` | `judge::tests::the_slow_end_of_the_only_link_is_found_though_it_has_nothing_to_save`, and `a_slow_write_that_is_alone_in_its_save_is_not_held_against_itself` | Test writes | Both fail |
| `python-stranger-takes-worker-socket` | `test_a_stranger_who_holds_the_workers_socket_is_not_taken_for_a_worker` | The node asks whose socket it is | Fails: the node takes the stranger's bytes for a worker's process id |
| `alt-list-missed` | New: `reference::no_failed_look_at_the_list_of_alt_contigs_changes_the_calls`, which fails each look in turn | Only "not found" is absence | Fails, with status 0 and other calls |
| | New: `reference::nor_does_a_file_of_the_reference_that_a_node_misses_once` | Nothing: nodes no longer open the list | It asserts that its fault has struck |
| `script-read-error-discards-work` | New: `used_files::one_failed_look_at_a_script_costs_no_saved_work` | Only "not found" is absence | Fails: all four tasks run again |

A wrong guess was that `stalls::a_job_that_is_stopped_as_its_leader_dies_saves_what_the_other_hosts_hold` guards the second. It passes without the fix, and so does the script's adapted copy, probably since the new leader now has the plan before its first report.
So that decision got a test of its own. No test forces a real leader to be without the plan then.

The first three are tests of state machines, where the scripts ran whole jobs. They need no timing, but do not show that the parts are wired together.

Four scripts had no verdict. Each was run once on 99ea7528, with a host path for its signal files where it has any, and is right.

| Script | Result |
| --- | --- |
| `churn-blames-long-task`, unchanged | The job outlasted 29 kills |
| `drained-for-ever` | Complete 15 s after the fault |
| `stale-failures-fail-job` | Complete |
| `same-address-link-forged` | The job ended with its output |

## What this does not show

- **Nine scripts say nothing about their bug,** since they lacked a tool.
- **A script that accepts any refusal can pass by the fence alone.** The logs show that for `clients/stream-wal-database-edit-mixes`, `stress/i-python-background-work-cut-short`, and `failed-last-stage-counts`, `python-open-gzip-truncated` and `task-edits-shared-file` of `known`.
  A copy of `failed-last-stage-counts` with a host path is right too. Scripts that hide their job's errors were not searched for this, and no controls were run.
- One pass shows little of a script that depends on timing.
