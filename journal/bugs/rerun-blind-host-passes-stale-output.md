# A host without the reads' mount exited 0 over a stale output

**Showed.** A mix-up of reads was put right, and the finished `call` was run again on two hosts. One lacked the mount of the reads. It warned that they were gone, and exited 0. The VCF kept the wrong patient.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** Archived files and a missing mount look alike, and the first host to check exited on its own pass.

**Fix.** Each host leaves its word on the job in the state folder (`planning/roll_call`). A host that does not find all that the output was made from waits for the words of all hosts, and fails unless all agree.
It need not wait if its table of mounts is one that planned the job. A second look also goes on from the stored plan where the host cannot plan, and no longer drops errors of storage.
An excluded host whose look hangs or fails exits 0 only if its mounts could show it no other inputs.

A command on a single host has nobody to ask. It still takes such files for archived, and warns.

**Tried first.** On paper: sending such hosts through a launch's vote. Without `--overwrite`, the host that sees the change has refused and left by then. The first roll call went by dates alone, and an independent test had it take the words of a rerun a moment before. Hosts now count their runs.
Another such test started one host alone. Its count stayed ahead, and it refused each prompt rerun in which it came last. A host that has heard all now repeats its word with the highest count.

**Open.** Counts cannot tell a lone start from the early start of the next run. For `--start-wait` after a host was started alone and agreed, a host without the mount takes that word, and exits 0 even if the reads have changed since.
And a host that waits for nobody, as when it finds all inputs, does not catch up. One that is ahead and starts after it still refuses, until a pause of twice `--start-wait`. Both need a name for the run, which hosts that are started by hand do not share.

**Test.** `reruns.rs` among the process tests. Expected to fail: `known_issues::saved::a_host_without_the_reads_mount_does_not_take_the_word_of_a_lone_start`.

**Cost.** One small file for each host of a rerun. In a new allocation, one host of each table of mounts looks at every input once more. If inputs are archived and a listed host never comes, the others exit 1 after `--start-wait`.
