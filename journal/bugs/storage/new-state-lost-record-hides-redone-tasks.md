# A damaged record of tasks that were done again hides an edit

**Showed.** After `--overwrite` had done some tasks again, the record of that phase was damaged. A resume then passed an edit that kept size and date, with status 0.

**Found by.** A tester of the last fixes.

**Cause.** `Readings::of`, in `launch/edits.rs`, took tasks that a launch had discarded for explained, though the lost record was the one that did them again.

**Fix.** No sum from before a lost record is trusted. That record may have done any task again, after damage or a new reducer as well as after `--overwrite`.

**Test.** `edits::an_edit_is_noticed_though_the_record_of_a_task_that_was_done_again_is_damaged`.

**Cost.** If a record is damaged and a large input is then copied or has its mode changed, all of its tasks from before that record take `--overwrite`, and not only the record's own.
