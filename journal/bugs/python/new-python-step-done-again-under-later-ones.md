# A damaged step was done again, and the later steps were kept though they no longer held

**Showed.** With `overwrite=True`, a step whose part was cut short was done again from a file that a later step had rewritten. And a repair wrote a step's files afresh, which undid what a later step's program had done to them.
The later steps were reused, and the wrong answer had status 0.

**Found by.** A tester of the Python module, who attacked [the earlier fix](new-python-repair-gives-another-answer.md).

**Cause.** `overwrite=True` did such a step again by a way of its own, without the repair's checks. Those checks know only the rewrites that Python sees. A later step did not depend on the pairs of the one before.

**Fix.** A missing or short part is repaired like any other damage. A step depends on the pairs of the one before, and on its repair if that step writes files or runs other code.

**What stayed open in 0.1.0.** A later step that was resumed, and so has written a file of its own twice, counts as having rewritten one, and the repair is refused. No fix has been tried: the note would have to say which step first made the file.

**Closed.** A repair is refused only if a later step has changed a path that the damaged one has used or written.

**Test.** `test_a_damaged_step_is_done_again_though_a_later_one_has_written_its_own_file_twice` and `test_a_repair_that_writes_files_again_does_not_undo_a_later_steps_work`, in `python/tests/test_faults.py`.

**Cost.** That step and the later ones must then be removed by hand.
