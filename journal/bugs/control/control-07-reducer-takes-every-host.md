# A reducer that takes down its host takes down every host

**Showed.** The reducer of one key cost 20 hosts of 20, and was never named. For tasks, see [flaky
3](flaky-03-slow-killer-task-takes-every-host.md).

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** Only a host counted the crashes of its reducers, and a dead one says nothing.

**Fix.** The leader remembers which keys each lost host had (`lost_reducers`). The job fails, naming them, once the same
keys have been lost with six machines in a row. From the second on they are moved to another place in the view, so that
hosts which are restarted in turn break the row.

**Test.** `bad_tasks::a_reducer_that_takes_down_its_whole_host_is_named`, `lost_reducers::tests`.

**Cost.** After two such losses, two hosts take no part in the next wave. If over an eighth of the hosts are lost at
once, nothing is learnt from it.
After one, the leader's host takes none, if there are six hosts or more.
