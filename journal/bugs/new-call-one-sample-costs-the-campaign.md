# An edit of one sample in the sheet cost the saved work of all

**Showed.** With `--overwrite`, an unfinished campaign lost all 35 saved tasks if one sample was renamed, or the last was added or dropped, or the first got a second pattern. Without it, the resume was refused.

**Found by.** A tester of operations.

**Cause.** Every task depended on the sheet's list of samples, since the keys of a sample's evidence were made from their count. And task numbers go by a source's place in the plan.

**Fix.** The keys are made from a rounded count (`Study::places`): 4, 8 or a multiple of 16. The list itself only concerns the last stage. So a new name costs its sample, and so does adding or dropping the last, if the rounded count stays.
Cohorts of 1, 3, 5, 9, 17, 33 and 40 samples have the same records, gVCFs and QC as before. After each of 14 edits, the output was that of a fresh run, with `--cram` too.

**Open.** All is still done again if the rounded count changes. So are the later samples if one is dropped or put in before them, or gets another pattern. The output is right.

- The count decides where the VCF's blocks end, and it and a sample's number decide which blocks hear of its depth. So evidence that was saved under other numbers would not give a fresh run's output, and the reads that it was made from are no longer held.
- One source for each sample was tried for the pattern, and kept 27 of the 35 tasks. But a new file in one pattern then renumbered the saved tasks of the sample's other patterns, which failed a test of listing.
  A sample's patterns would also share one process and ten million task numbers. It was taken out.

To be rid of a sample at no cost to the others, give it empty files, finish the campaign, and drop it with `--reuse`.

**Test.** `call::renaming_a_sample_or_adding_or_dropping_the_last_costs_only_that_sample`. Expected to fail, in `known_issues::inputs`: `dropping_a_sample_costs_nothing_of_those_after_it` and `adding_two_samples_to_seven_costs_nothing_of_those`.

**Cost.** The digest of the evidence's code is new, so no campaign or `--reuse` goes on from an earlier build's work.
