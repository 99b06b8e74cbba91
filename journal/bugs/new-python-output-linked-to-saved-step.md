# Whoever could write a script's output could change its saved step

**Showed.** Under umask 002, a member of the group wrote a pickle into `out/part-00000`. The owner ran the script again, and it ran that code.

**Found by.** A tester, from another account.

**Cause.** The output's files were hard links to those of the last step, in the private state folder.

**Fix.** A file that the group or others may write is copied.

**Test.** `test_whoever_may_write_the_output_cannot_change_a_saved_step_through_it` in `python/tests/test_safety.py`.

**Cost.** Under such a umask, the last step's pairs are stored twice, and one host copies them.
