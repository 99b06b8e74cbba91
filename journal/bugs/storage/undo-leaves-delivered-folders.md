# `undo` does not bring back delivered folders

**Showed.** A mistaken `--overwrite` replaced delivered folders, and was undone. Their CRAMs were gone, and the earlier command was refused.

**Found by.** A review of the design, and an independent test, at 96c0ee4b.

**Cause.** A replaced folder was deleted at once.

**Fix.** It lies in `DIR/_replaced` until the output is in place. `undo` fences the launch's deliveries, puts it back, and moves there the launch's own folders that are in the way. Those are then judged like any other. The next launch completes an `undo` that was cut short.
An independent test broke the first version three ways. In a copy of the project it acted on the original's destination, it moved away another job's folders, and it deleted samples that only the undone run had saved. So it follows moves, goes by the marks that the run has recorded, and keeps those samples.

**Test.** `last_copy::undo_brings_back_the_delivered_folders_and_takes_away_those_of_the_mistake`, and the three tests after it.

**Cost.** Storage holds both versions of each replaced folder until the job ends.
