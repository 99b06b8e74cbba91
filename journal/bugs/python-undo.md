# `undo` did not bring back a Python job's work

**Showed.** `undo out.state` said that nothing had been discarded. On the step's folder it succeeded, but the earlier script was then refused.

**Found by.** An independent test of the operator's tools.

**Cause.** It knew nothing of steps, and `overwrite=True` wrote over the job's frozen environment.

**Fix.** It acts on the latest step. Replaced environments are kept, and after an `undo` a launch takes the one that is most like its own.

**Open.** A step that has been done again to its end has replaced the old one, which does not come back. A copy of the state folder by hard links was considered, but the old step would then be reused over files that the new tasks have written.

**Test.** `test_undo_brings_back_a_scripts_work_and_its_environment` in `python/tests/test_overwrite.py`. Its second case is expected to fail.

**Cost.** Replaced variables stay in the state folder, for the owner alone, until the output is there.
