# A finished job was taken to be up to date, if the host that checked it could not see the change

**Showed.** A file was added to the input folder of a finished `stream` job, on a mount that one of two hosts lacked. That host was the first to run the
command again. Both exited 0 and left the old output, though the second could see the new file. It gave only the usual warning that the output is the earlier one.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** One host checked a finished job's inputs for all (`launch/rerun.rs`). A refusal got a second opinion, but a pass did not.

**Fix.** The hosts that take another's pass share a second look, one for each table of mounts, the passer's too. It refuses an input that is new or edited,
and the hosts with that table exit 1. They do so under `--overwrite` too, since they may be the ones that lack a mount: at first they did the work again, and a stray lane in a bare
mount point then cost the right output. For the same reason, a host with other mounts that finds the job unchanged is never outvoted on `--overwrite`. What it cannot find says nothing. Only the first eight tables get one, or a cluster whose
hosts all differ would list every lane on each. The host that passed still exits 0, as [one that is alone](new-launch-all-who-are-asked-lack-a-mount.md) must.

The look is given up after 30 s and three times as long as the first host's check took, so that one that hangs ends. At first the pass then stood, so a host that was only slow, as with many new gzip files, passed the stale output.
Now a host with other mounts than the passer's exits 1 if its look hangs or meets errors, and says that it cannot tell. If it cannot plan or list, it counts the inputs, and refuses [any that the job has not read](new-launch-count-stops-at-a-refusal.md).

**Test.** `a_new_input_of_a_finished_job_is_noticed_though_the_first_host_lacks_its_mount` and the three after it, and
`unless_it_has_other_mounts_and_so_may_be_the_only_one_with_a_new_input` and the three after it, in `crates/cli/tests/processes/views.rs`.
`rerun::tests::a_pass_gets_one_more_look_for_each_of_the_first_few_sets_of_mounts`.

**Cost.** The rerun of a finished job on several hosts takes up to twice as long, and lists the inputs two to nine times in place of once. A host whose
own look hangs exits after 30 s or more: with a warning if it has the passer's mounts and [is of its run](new-launch-stale-pass.md), and otherwise with status 1. One host that lacks the mount of a new input now stops `--overwrite` for all.
