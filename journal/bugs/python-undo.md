# `undo` did not bring back a Python job's work

**Showed.** `undo out.state` said that nothing had been discarded. On the step's folder it succeeded, but the earlier script was then refused.

**Found by.** An independent test of the operator's tools.

**Cause.** It knew nothing of steps, and `overwrite=True` wrote over the job's frozen environment.

**Fix.** It acts on the latest step. Replaced environments are kept, and after an `undo` a launch takes the one that is most like its own.

A finished step is kept by hard links before it is done again (`_superseded`). After an `undo`, the earlier command finds it by its settings, and puts it back.

**Open.** That holds only if neither the tasks nor the script have changed a shared file. Otherwise the old step would be reused over files that the new run has written, and to keep those too would take a copy of each.
Nor are a finished job's steps kept when it is run again, though its output stays until the new one is whole.

**Test.** The last three of `python/tests/test_overwrite.py`. One case is expected to fail.

**Cost.** Replaced variables and steps stay in the state folder, for the owner alone, until the output is there.
