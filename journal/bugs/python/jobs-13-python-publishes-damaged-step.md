# A damaged step became the output

**Showed.** The script exited 0, and `logstep verify` failed.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Only sizes were checked.

**Fix.** The draft is verified just before the rename. Hosts take turns, so that only one reads it. A damaged step is
refused, with the folders to remove so that it is done again.

**Test.** `test_a_damaged_step_is_not_published` in `python/tests/test_safety.py`.

**Cost.** One read of the output.
