# An edit of one sample in the sheet cost the saved work of all

**Showed.** With `--overwrite`, an unfinished campaign lost all 35 saved tasks if one sample was renamed, or the last was added or dropped, or the first got a second pattern. Without it, the resume was refused.

**Found by.** A tester of operations.

**Cause.** Every task depended on the sheet's list of samples, since the keys of a sample's evidence were made from their count. And task numbers go by a source's place in the plan.

**A first fix** made the keys from a rounded count: 4, 8 or a multiple of 16. A new name then cost only its sample, and so did adding or dropping the last. But all was still done again if
the rounded count changed, and so were the later samples if one was dropped or put in before them, or got another pattern. One source for each sample was tried for the pattern, and kept 27 of the
35 tasks. But a new file in one pattern then renumbered the saved tasks of the sample's other patterns, so it was taken out.

**Fix.** Each sample has a slot, which keeps its task numbers, and its saved work knows nothing of the cohort. See [the design](../../sample-as-the-unit.md).

**Test.** `sheet_edits`, which counts the tasks that each kind of edit costs, and compares the output with a fresh run's.

**Cost.** A third stage, and a file of evidence for each sample.
