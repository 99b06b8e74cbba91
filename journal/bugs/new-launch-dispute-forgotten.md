# A launch that stopped because the hosts saw different files was forgotten

**Showed.** Two hosts of three lacked a mount, so the job stopped and named both views. The same command on those two alone then left that mount's files out, and exited 0.

**Found by** a tester of the engine.

**Cause.** Each launch voted afresh, and nothing stored what an outnumbered host had found.

**Fix.** The stopped launch keeps a `Dispute`: which hosts found more, and the tables of mounts of those that found less. The next is refused if all its hosts have those tables and the finder is not among them.
That looks just like a launch after the user has taken away a host with a mount too many, so the error names a file to make in that case.

**Open.** A launch with the finder, or with any other table, ends the dispute though its hosts may lack the mount too. That is a case of [all hosts lacking a mount](new-launch-all-who-are-asked-lack-a-mount.md), whose tests show it.
Storing what the finder found, in place of the tables, would mend that. It was built, and not kept, since it had not been through the simulator in time, and refuses inputs that later shrink on purpose.

The further reads moved seed 111 of the simulator to where one `ESTALE`, as the planner wrote its probe, ended the command. That write is now repeated as others are (`one_error_as_each_planner_writes_its_probe_does_not_end_the_job`).

**Open.** A dispute also outlives its cause, since only the tables of mounts are compared. The other hosts are refused though the files have been copied in, or the command is another, even with `--overwrite`.
The error gives the way out. The dispute should keep the command and what was found; no such fix has been made.

**Test.** `nor_can_they_go_on_without_it_until_they_are_mended_or_the_user_says_so`, in `crates/cli/tests/processes/views.rs`.
Expected to fail: `known_issues::launching::a_dispute_ends_once_the_missing_files_have_been_copied_in`.

**Cost.** A new kind of record in the log, and two reads for each launch. If the host that found more was wrong and is left out, the user has to say so once.
