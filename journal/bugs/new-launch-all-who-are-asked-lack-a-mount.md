# Inputs were left out if most of the hosts that were asked lacked their mount

**Showed.** Two hosts of three saw part of the input folder empty, or the first did and finished before another had
checked its plan. The output lacked those files. The hosts that made it exited 0.

**Cause.** A host cannot tell an empty mount point from an empty folder, and at most five hosts vote.

**Fix.** Each host tells the others a digest of its table of mounts, which costs the file server nothing. Those with the
commonest table vote. Then one host is asked for each other table, on the plan and on every listing. If it finds less, it
is excluded. If it finds more, nobody can tell a missing mount from one too many, so the job stops and names both views.
A host that joins with a table that nobody had checks the plan beside the work, as those do that join a lone planner. The
output waits for either check, for `--suspect-after` at most.

**Open.** A host that is alone from start to end cannot know. In one run its folder is empty and the other hosts are dead,
and it must finish. In another it lacks a mount and the others have yet to start. It sees the same in both.
These have no fix yet, and in the first two the late host exits 1 and names the file. Lanes are not listed again for a table that comes after two hosts have
agreed on them. The output does not wait for a host that has yet to be let in. Equal tables can hide different
folders, as when a mount is lost after its host has started, or an automounter fails. A host that finds more, and so
refuses work that the others saved in an earlier launch, is outvoted.

**Test.** `most_hosts_cannot_outvote_one_with_other_mounts_that_finds_more`, the one after it,
`nor_with_that_of_most_hosts`, `but_the_output_waits_a_while_for_that_check` and the one after that, in `crates/cli/tests/processes/views.rs`. Expected to fail:
`known_issues::inputs::a_folder_is_missed_by_a_host_that_finishes_alone`.

**Cost.** None if all hosts have the same mounts. Otherwise planning takes twice as long, and each of the eight commonest
tables lists every source once, beside the work, even if only one host has it. One host with a mount of its own that
adds inputs now stops the job. A view has four more bytes for each host.
