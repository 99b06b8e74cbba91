# A host takes the pass of a rerun that it had no part in

**Showed.** A finished job was run again on two of its three hosts. An input was then edited, and the command was run on the third within 10 s. It exited 0 with the stale output, with `--overwrite` too.
The other two refused.

**Found by** a tester of the promises.

**Cause.** The hosts of a rerun share one check of the inputs (`launch/rerun`). A host that has not signed a round takes its verdict for `TOGETHER`, since it cannot tell
whether it is late for that run or early for the next.

**Fix.** Under `srun` and Open MPI, each launch now has rounds of its own. In any round, a pass that was there before a host came
only spares it the publishing. Its [second look](new-launch-rerun-passed-by-a-blind-host.md) is then the whole check, and it exits 1 if that hangs or fails. It takes no earlier verdict on that look either:
it starts another, or joins one that is under way.

At first that look was the whole check only with the passer's mounts, and the pass stood if it failed. So a host with other mounts missed a removal, and a sick one any change.
A late host that lacks a mount sees just what an early one does after a removal, so one of the two had to give way.
The second fix took any pass of a host's own step for its own run's. A tester's script gave the command twice in one step, and a task missed a removal.

Hosts whose table of mounts is not among the first eight still take the pass, which is part of [another bug](new-launch-all-who-are-asked-lack-a-mount.md).

**Test.** `views::a_change_just_after_other_hosts_have_run_the_job_again_is_refused` and the four after it.

**Cost.** For as long as the hosts of a rerun keep coming, one look follows another, for each of up to eight tables of mounts. A host that comes after the check and lacks
some inputs, or cannot read them, now [exits 1](new-launch-rerun-refused-on-one-host.md), as it always did if it came 10 s later. The others exit 0.
