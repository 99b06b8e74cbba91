# `undo` did not stop a script, and left the undone tasks' files

**Showed.** `undo` between two steps gave status 0, and the script then replaced the output. And after an `undo`, the earlier command reused its step beside files that the undone run had written in a host path.

**Found by.** An independent test.

**Cause.** Only a running engine heeded an `undo`. And the undone tasks' deeds lay in the step's own list, where they count as harmless.

**Fix.** An overwriting script looks for a new note of `undo` before each step and before its output. While that note is there, a step's own tasks' rewrites count as clearings.

**Test.** `test_a_script_that_is_between_steps_goes_no_further`, and the next test.

**Cost.** After an `undo`, a step whose tasks have rewritten a file in a host path needs `overwrite=True` or `assume_unchanged`. An `undo` that comes while the output is being copied is too late.
