# A Python step that is killed before its clean-up keeps its map's output

**Showed.** The script was killed between a step's rename and the deletion of its saved work. That stayed in the state folder, however often the script was run again. It costs only space.

**Found by.** The check of the promises.

**Cause.** A saved step is reused without starting the engine, which is what would finish the clean-up.

**Fix.** If the first host finds work in a step that it reuses, it has the engine's clean-up run on that, without a launch. That acts only if the log ends with a seal whose output is whole, so a stopped `overwrite=True` keeps its work.

**Test.** `test_a_step_that_was_killed_before_its_clean_up_is_tidied_by_the_next_launch` in `python/tests/test_overwrite.py`.

**Cost.** One listing for each reused step.
