# A script's output and its last saved step could be changed through each other

**Showed.** Under umask 002, a member of the group wrote a pickle into `out/part-00000`. The owner ran the script again, and it ran that code.
And a backup that was copied over the state folder turned the output into an older one, which `verify` passed.

**Found by.** A tester of the operator's chores, and from another account.

**Cause.** The output's files were hard links to those of the last step.

**Fix.** They are copies.

**Test.** `test_the_output_and_the_saved_step_cannot_be_changed_through_each_other` in `python/tests/test_safety.py`.

**Cost.** The last step's pairs are stored twice, and one host copies them. It used only to read them. If the disk has no room for that, the script says so, and its steps stay saved.
