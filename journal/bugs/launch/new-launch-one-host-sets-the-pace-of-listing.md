# One slow host with mounts of its own held up every listing

**Showed.** In a test of the planner, an envoy took 15 s for each batch, where the voters took none. Every source waited for it, which at
1,000 samples is hours. And where each host had a table of mounts of its own, the first three voted on every source.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** It came with [the envoys](new-launch-all-who-are-asked-lack-a-mount.md). Only one that was overdue was given up, and its own
times counted towards what is overdue. Voters were taken from the commonest tables, however rare those were.

**Fix.** An envoy is given up for the epoch once it has taken, in all, eight times as long as the voters, and 40 s more. Another host with
its mounts then takes its place. If no table is shared by an eighth of the hosts, all hosts vote in turn.

**Test.** None now. Its two went with the voters and envoys of listings, when [names were frozen](../../frozen-names.md). No test has a lister that is always slow but never overdue.
`planner::tests::a_batch_that_stalls_is_listed_elsewhere_and_counts_once` has one that stalls.

**Cost.** That slow host is heard only [beside the work](new-launch-all-who-are-asked-lack-a-mount.md), until the output is made. A sound host with a table of its own still lists every source, at most four batches at a time on each node.
