# A kill as a script published left a hidden copy of the output

**Showed.** `.out.logstep-*` stayed beside the output for good.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only the script that had made a draft knew its name.

**Fix.** A draft's name has the state folder's id and the run's number. Once a run is published, its drafts and earlier
ones are removed.

**Test.** `test_a_kill_at_any_step_of_replacing_the_output_leaves_the_old_or_none_or_the_new` in
`python/tests/test_overwrite.py`.

**Cost.** A listing of the output's parent.
