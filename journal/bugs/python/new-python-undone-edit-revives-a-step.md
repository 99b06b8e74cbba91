# An edit that was undone revived a step whose files it had written over

**Showed.** Step 1 was edited and run with `overwrite=True`, which was stopped half way, and the edit was undone. The old step was reused, though some of its files were now the other version's. The next step had both, with status 0.

**Found by.** A tester of the Python module's fixes.

**Cause.** A saved step stays until its successor is complete, and nothing recorded that the successor had run.

**Fix.** A worker that is about to write notes which saved version it supersedes. That version then has another setting, so it is done again, and so are the steps after it. At first every worker counted as writing, for a descriptor that it opens anew, which a tester found.

**Test.** `test_an_edit_that_is_undone_after_it_has_written_files_does_not_revive_the_saved_step` in `python/tests/test_faults.py`.

**Cost.** Undoing such an edit no longer keeps the saved step.
