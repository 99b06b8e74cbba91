# Earlier evidence turns off the sheet's `lanes`

**Showed.** `lanes` was raised to 4 for a top-up that was late. With `--reuse` or `--overwrite` the job exited 0 from one lane.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** The choice took any error in finding the lanes for files that are gone.

**Fix.** The count is held against the files of the chosen evidence.

**Test.** `choice_of_evidence::evidence_from_fewer_lanes_than_the_sheet_counts_is_refused`.

**Cost.** None.
