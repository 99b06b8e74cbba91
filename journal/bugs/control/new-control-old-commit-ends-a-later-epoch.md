# The error of a commit that had been superseded ended the next epoch

**Showed.** One host of two died while the leader was finishing the output. The leader went on alone, and then exited 1: its old staging folder "has been removed".

**Found by** the author, in the simulator.

**Cause.** The new epoch had swept that folder away under the old epoch's commit, whose error the host took for the new one's.

**Fix.** A node that has entered a later epoch does not report it.

**Test.** `sealing::a_commit_that_a_later_epoch_has_cleared_away_does_not_end_that_epoch`.

**Cost.** None.
