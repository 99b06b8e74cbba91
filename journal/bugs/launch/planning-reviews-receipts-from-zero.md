# Each planning host went through the receipts from the start

**Showed.** The planning of a resume goes through all receipts, in about 20 s for [ten million lanes](../../memory-axes.md#ten-million-lanes). If the planning host was lost meanwhile, the next began again.

**Found by.** A review.

**Cause.** Only the audit had a bookmark. Planning cannot stop early, since it must know which tasks have lost their receipts.

**Fix.** It leaves a bookmark each time that it has gone twice as far (`inputs/receipts/selection.rs`). That counts for five minutes, and only for the same log, tasks, inputs and `--assume-unchanged`.

**Test.** `planning_hosts_too_short_lived_for_the_receipts_go_through_them_between_them`.

**Cost.** By estimate, six writes of about 10 MB for ten million lanes. What follows the selection is bounded, at 131,072 files and 4 GiB beside those of bad tasks and `--assume-unchanged`, and is still repeated.
