# A crash of the leader that is bound to recur is repeated nine times for each node

**Showed.** A crash at every manifest took 144 epochs to end a job of 16 nodes, or got a sound task blamed.

**Found by.** The review of the known issues, at bc4a6a6.

**Cause.** A crash outside a call into the job counted only against its node's slot.

**Fix.** The host hears of commits as of calls. After three crashes in the same commit another host leads, and after
five the job fails and says so. A task beside a commit has not crashed alone.

**Test.** `bad_tasks::a_commit_that_crashes_every_leader_is_named`.

**Cost.** One message to the host before each commit.
