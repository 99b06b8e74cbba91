# Each epoch begins the last check of the inputs again

**Showed.** At ten million lanes the leader takes about a minute to go through all receipts. If hosts are lost more often, the job never ends.

**Found by** [the rehearsal](../scale-on-one-machine.md).

**Cause.** `inputs/receipts/audit` has a bookmark for the files that it reads again, but none for the pass in which it finds those.

**Open.** Divide the files among the nodes, each with a bookmark. That is not built.

**Test.** Expected to fail: `known_issues::losses::a_new_leader_goes_on_with_the_last_check_of_the_inputs`.
