# A Python step that is killed before its clean-up keeps its map's output

**Showed.** The script was killed between a step's rename and the deletion of its saved work. That stayed in the state folder, however often the script was run again. It costs only space.

**Found by.** The check of the promises.

**Cause.** A saved step is reused without starting the engine, which is what would finish the clean-up.

**Open.** The script cannot start it whenever such files are left: the ranks of one host must all start it or none, and would not see the same. Nor may it delete them itself, since they may be a stopped `overwrite=True` run's.

**Test.** Expected to fail: `test_a_step_that_was_killed_before_its_clean_up_is_tidied_by_the_next_launch` in `python/tests/test_overwrite.py`.

**Cost.** None.
