# A damaged step was done again, and the later steps were kept though they no longer held

**Showed.** With `overwrite=True`, a step whose part was cut short was done again from a file that a later step had rewritten. And a repair wrote a step's files afresh, which undid what a later step's program had done to them.
The later steps were reused, and the wrong answer had status 0.

**Found by.** A tester of the Python module, who attacked [the earlier fix](new-python-repair-gives-another-answer.md).

**Cause.** `overwrite=True` did such a step again by a way of its own, without the repair's checks. Those checks know only the rewrites that Python sees. A later step did not depend on the pairs of the one before.

**Fix.** A missing or short part is repaired like any other damage. A step depends on the pairs of the one before, and on its repair if that step writes files or runs other code.

**Open.** A later step that was resumed, and so has written a file of its own twice, counts as having rewritten one, and the repair is refused. No fix has been tried: the note would have to say which step first made the file.

**Test.** Expected to fail: `test_a_damaged_step_is_done_again_though_a_later_one_has_written_its_own_file_twice`. Mended: `test_overwrite_does_not_do_a_damaged_step_again_over_a_later_ones_files` and the two tests after it, in `python/tests/test_faults.py`.

**Cost.** After the repair of a step that may write files, the later steps are refused until `overwrite=True` does them again.
