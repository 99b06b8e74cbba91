# A finished job is taken to be up to date, if the host that checks it cannot see the change

**Showed.** A file was added to the input folder of a finished `stream` job, on a mount that one of two hosts lacked. That host was the first to run the
command again. Both exited 0 and left the old output, though the second could see the new file. It gave only the usual warning that the output is the earlier one.

**Cause.** One host checks a finished job's inputs for all (`launch/rerun.rs`). A refusal gets a second opinion, but a pass does not.

**Open.** No fix has been tried. A pass could name its host's table of mounts. One host for each other table would then look for new or edited inputs, as
excluded hosts do in `check_visible_inputs`. That needs a limit on the number of tables, or a cluster whose hosts all differ would list every lane on each.

**Test.** Expected to fail: `known_issues::launching::a_new_input_of_a_finished_job_is_noticed_though_the_first_host_lacks_its_mount`.

**Cost.** None. The same command on one sound host checks the inputs there.
