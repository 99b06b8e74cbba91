# A resume gives up a saved sample for older evidence, or for some of its lanes

**Showed.** A corrected sample was saved, and its lanes archived. The same command then discarded it, and took the old output's version. With only some lanes archived, `--overwrite` called it from 7,730 reads of 12,882. Both exited 0.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** The job lists a sample without knowing of saved work. Whatever it listed in place of the lanes counted as a change.

**Fix.** A wholly saved source whose files are all gone stands, unless its rows or its candidates have changed. `--overwrite` refuses to do again one that has lost files, from the same rows or from older work (`planning/lost_inputs`).

**Test.** In `choice_of_evidence`: `a_resumed_overwrite_keeps_its_saved_samples_once_their_lanes_are_archived`, `nor_does_an_unfinished_one` and `a_saved_sample_is_not_called_again_from_some_of_its_lanes`.

**Cost.** Saved work is not compared with a new `--reuse`: the job must be finished first. A resume looks at one more file for each saved source, and at all of an archived one.
