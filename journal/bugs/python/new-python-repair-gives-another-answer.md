# A damaged step was done again with other files, and gave a wrong answer

**Showed.** Step 2 had rewritten a file that step 1 reads, as it may. Step 1 was found damaged, and the same command did it again from the new file, with status 0.
So it was if a later step had added to a folder that it lists. And one error of storage passed for the confirmation of damage, so that a sound step was discarded.
After a repair, a finished job ended with status 0 though its output still had the damage.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** [The repair](../open/new-python-gives-up-between-steps.md) asked only whether the saved step still holds. What later steps do is left out of that.

**Fix.** A step is not done again once a later one has rewritten or removed a file, since the repair might read that or undo it. A step that is done again must give the pairs
that it had, by their digest. Otherwise the script fails, and says what to put back and remove. An error in reading the damaged place again is an error. An output from before the repair is verified.

**Test.** `test_a_damaged_step_is_not_done_again_once_a_later_one_has_rewritten_a_file` and the three tests after it in `python/tests/test_faults.py`.

**Cost.** A damaged step must be removed by hand if its pairs vary from run to run, or a later step has written any older file, even a log.
