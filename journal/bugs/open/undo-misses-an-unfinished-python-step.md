# `undo` cannot bring back an unfinished Python step

**Showed.** An overwrite discarded nine saved tasks, finished that step, and stopped. `undo` said that what it had replaced was gone. A second mistaken overwrite also forgets the first one's kept steps.

**Found by.** An independent test.

**Open.** Steps are kept only if the first that has changed has a result. No fix has been tried.

**Test.** `test_undo_brings_back_the_tasks_of_an_unfinished_first_step` is expected to fail.
