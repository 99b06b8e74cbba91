# After an edit of many inputs, the advised rerun was refused

**Showed.** The last check found edited files, and said to run the same command again. That was refused for other edited files, and asked for `--overwrite`.

**Found by.** An independent test.

**Cause.** The check ended the launch at its first round with a change. The next launch does again unasked only the tasks that were named.

**Fix.** It keeps the changed tasks in its bookmark, and ends the launch after its last round.

**Test.** `the_verdict_has_the_changes_of_all_rounds_and_leaders`.

**Cost.** A launch that will fail first reads all that is in doubt.
