# `sys.exit(0)` in the `with` block gave status 0 and no output

**Showed.** A workflow manager would have taken the job for done.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Any exception kept the output from being made, and this one passed on unchanged.

**Fix.** It becomes `JobFailed`, which says to leave the block first. Publishing instead could make an output of a step
that was not meant to be the last.

**Test.** `test_status_0_is_not_given_without_an_output` in `python/tests/test_meaning.py`.

**Cost.** Such a script must be edited. Its steps are kept.
