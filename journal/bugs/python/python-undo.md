# `undo` did not bring back a Python job's work

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). Tasks' files are now part of their step's folder, which is kept by hard links, whatever its size. The copies are deleted. The rest of this page is about d638dbd3.

**Showed.** `undo out.state` said that nothing had been discarded. On the step's folder it succeeded, but the earlier script was then refused.

**Found by.** An independent test of the operator's tools.

**Cause.** It knew nothing of steps, and `overwrite=True` wrote over the job's frozen environment.

**Fix.** It acts on the latest step. Replaced environments are kept, and after an `undo` a launch takes the one that is most like its own.

Before a finished step is done again, it is kept with all later ones, with the watcher's records, and with the files that their tasks have left (`_superseded`). So are a finished job's steps when that is run again.
After an `undo`, the earlier command knows them by their settings, and puts all back. A file that only the undone run has written must be moved away first, since nothing shows whether it was there before. Those that it replaces go to `STATE/undone-*`, since the user may have edited them.

At first each step was kept by itself, as its turn came. By then an earlier step had written over its files, so that served only jobs that change none.

**Was open.** Bytes that a task writes over are gone, and to keep all would take room for a job's files twice. So only the smallest 1,000 files are copied, up to 1 GiB. Up to 10,000 get a hard link, which serves if tasks rename theirs into place.
If another has changed, or the script has cleared it, the earlier command is refused, and `overwrite=True` does the step again.
Files that the script itself has made are not brought back. If it has read one, such as a cache, and the undone run has left another, the earlier command is refused until that is removed.

**Test.** `python/tests/test_undo.py`, and the last three of `test_overwrite.py`. `test_undo_brings_back_files_of_any_size` is expected to fail.

**Cost.** All hosts wait for those copies. They stay in the state folder with the replaced variables and steps, for the owner alone, until the output is there.
