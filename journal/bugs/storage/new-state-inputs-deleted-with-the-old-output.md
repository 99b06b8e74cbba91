# `--overwrite` deleted inputs that lay in the old output

**Showed.** It exited 0, and the patients' only CRAM files were gone, if the sheet named them by way of a second mount. So was a `--targets` file in the output, and anything there that a Python step read.

**Found by.** A tester of operations.

**Cause.** The check compared resolved paths, which a bind mount does not show in. `call` did not name its BED files and its sheet to it, and Python had no such check.

**Fix.** An input is refused if its folder has the inode and the change time of one of the output's. `call` names all its files. A Python step fails if its tasks are the old output, or a call has opened or named it, or a file in it.

**What stayed open in 0.1.0.** What a script has read into memory before a step is not known to be an input: it may only have printed it, or be updating it on purpose. No fix has been tried.
Nor is a file known that a program finds by itself, as in a folder above the output, or whose size alone is asked, or that is itself a mount.
The check that the state folder and the output lie apart still goes by their paths.

**Closed.** In Python, [the watcher](../../python-scripts.md) sees whatever the script or a task has read in the old output, and the step is refused.

**Test.** In `publishing`, the two after `an_input_in_the_old_output_is_refused`. The test of that name and `test_so_is_an_old_output_that_was_read_before_the_step`, in `python/tests/test_overwrite.py`.

**Cost.** A launch that replaces an output looks at each file of that, and once more at each input. A snapshot of the output has its inodes, and is refused too. So is a script that only prints the old output, which must then be removed by hand.
