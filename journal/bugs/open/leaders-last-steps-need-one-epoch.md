# Three steps still start from zero at each loss of the leader

**Showed.** The leader's merging of the parts' notes, and `Job::finish`, must fit in one epoch, which now outlives the loss of any other host in every kind of job. The files of one delivery, of at most 4,096 samples, are linked anew in each.

**Found by.** A review of [another fix](../storage/output-is-linked-again-in-each-epoch.md). No run has failed to end for this.

**Open.** No fix has been tried for the first two. Links are now dealt as [errands](../../errands.md), so a silent host no longer holds a delivery up, but a new epoch still makes them anew.

**Test.** `crashes::a_later_leader_does_not_merge_the_notes_again` is expected to fail. It shows only the first of the three steps.
