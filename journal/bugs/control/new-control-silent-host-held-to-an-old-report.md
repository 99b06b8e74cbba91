# A host that had the shared files was excluded for lacking them

**Showed.** One of its nodes crashed early in an epoch, and the next epoch was slow to come. The host was excluded for having 0% of the files, though it had run a task.

**Found by** the author, in the simulator.

**Cause.** A silent host is held to what it last said, and the judge listened only once a round. This one had loaded the files and fallen silent within a round.

**Fix.** Any report that shows it to have them ends that.

**Test.** `judge::tests::nor_is_one_that_has_got_them_within_a_round_and_then_falls_silent`.

**Cost.** None.
