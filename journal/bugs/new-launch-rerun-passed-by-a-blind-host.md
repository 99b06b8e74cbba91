# A finished job was taken to be up to date, if the host that checked it could not see the change

**Showed.** A file was added to the input folder of a finished `stream` job, on a mount that one of two hosts lacked. That host was the first to run the
command again. Both exited 0 and left the old output, though the second could see the new file. It gave only the usual warning that the output is the earlier one.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** One host checked a finished job's inputs for all (`launch/rerun.rs`). A refusal got a second opinion, but a pass did not.

**Fix.** The hosts that take another's pass share a second look, one for each table of mounts, the passer's too. It refuses an input that is new or edited,
and the hosts with that table exit 1. They do so under `--overwrite` too, since they may be the ones that lack a mount: at first they did the work again, and a stray lane in a bare
mount point then cost the right output. For the same reason, a host with other mounts that finds the job unchanged is never outvoted on `--overwrite`. What it cannot find or read says nothing. Only the first eight tables get one, or a cluster whose
hosts all differ would list every lane on each. The host that passed still exits 0, as [one that is alone](new-launch-all-who-are-asked-lack-a-mount.md) must.

**Open.** The second look is given up after 30 s and three times as long as the first host's check took, so that one that hangs ends. But planning gives no signs of progress, and the first host may have had little to plan.
So a host that is only slow, as with many new gzip files, passes the stale output, with a warning. That came with the limit. Planning should tick; no fix has been tried.

**Test.** `a_new_input_of_a_finished_job_is_noticed_though_the_first_host_lacks_its_mount` and the three after it, in `crates/cli/tests/processes/views.rs`.
`rerun::tests::a_pass_gets_one_more_look_for_each_of_the_first_few_sets_of_mounts`.
Expected to fail: `known_issues::launching::the_only_host_with_a_new_input_refuses_a_finished_job_though_it_plans_slowly`.

**Cost.** The rerun of a finished job on several hosts takes up to twice as long, and lists the inputs two to nine times in place of once. A host whose
own look hangs exits after 30 s or more, with a warning. One host that lacks the mount of a new input now stops `--overwrite` for all.
