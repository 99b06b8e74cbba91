# Inputs were left out if most of the hosts that were asked lacked their mount

**Showed.** Two hosts of three saw part of the input folder empty, or the first did and finished before another had
checked its plan. The output lacked those files. The hosts that made it exited 0.

**Cause.** A host cannot tell an empty mount point from an empty folder, and at most five hosts vote.

**Fix.** Each host tells the others a digest of its table of mounts, which costs the file server nothing. Those with the
commonest table vote. Then one host is asked for each other table, on the plan and on every listing. If it finds less, it
is excluded. If it finds more, nobody can tell a missing mount from one too many, so the job stops and names both views.

**Open.** A host that is alone from start to end cannot know. In one run its folder is empty and the other hosts are dead,
and it must finish. In another it lacks a mount and the others have yet to start. It sees the same in both.

**Test.** `most_hosts_cannot_outvote_one_with_other_mounts_that_finds_more`, the one after it, and
`nor_with_that_of_most_hosts` in `crates/cli/tests/processes/views.rs`. Expected to fail:
`known_issues::inputs::a_folder_is_missed_by_a_host_that_finishes_alone`.

**Cost.** None if all hosts have the same mounts. Otherwise planning takes twice as long, and each of the eight commonest
tables lists every source once, beside the work, even if only one host has it. One host with a mount of its own that
adds inputs now stops the job. A view has four more bytes for each host.
