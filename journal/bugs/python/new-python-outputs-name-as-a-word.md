# `overwrite=True` takes a command's word for the old output

**Showed.** `Job("depth", overwrite=True)`, whose map runs `samtools depth`, failed on every rerun with "would delete the input".

**Found by.** A tester of the fix that caused it, which keeps a step that runs `tar c out` from losing its input.

**Cause.** Every word of a command that names something is taken for a path.

**What stayed open in 0.1.0.** No fix has been tried. The two commands look alike, and the old bug lost data. Remove the old output, or give it another name.

**Closed.** Commands are no longer read. Only what [the watcher](../../python-scripts.md) has seen opened or listed counts.

**Test.** `test_a_command_may_have_the_outputs_name_as_a_mere_word` in `python/tests/test_overwrite.py`.

**Cost.** None.
