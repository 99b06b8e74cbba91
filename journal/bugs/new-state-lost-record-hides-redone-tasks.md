# A damaged record of tasks that were done again hides an edit

**Showed.** After `--overwrite` had done some tasks again, the record of that phase was damaged. A resume then passed an edit that kept size and date, with status 0.

**Found by.** A tester of the last fixes.

**Cause.** `Readings::of`, in `launch/edits.rs`, takes tasks that a launch has discarded for explained, though the lost record is the one that did them again.

**Open.** No fix has been tried. Once a record is lost, such tasks should count among its own.

**Test.** None yet, not even an expected failure. The tester's script showed it, and passed without the trigger.

**Cost.** None.
