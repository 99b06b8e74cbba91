# The leader's check of a large table of paths passed for a stall

**Showed.** It was not seen in a run. With a file for each of ten million tasks, the check takes minutes. After 20 s it counted as a stalled commit, and each new epoch began it again.

**Found by.** A review.

**Cause.** It gave no sign of progress, kept none, and looked at a path once for each node that had used it.

**Fix.** It tells the node's monitor of each look, skips repeated entries, and leaves an empty file for each 8,192 paths that have passed (`used/last_check`).

**Test.** `a_leader_shows_that_it_gets_on_and_the_next_goes_on_from_there`.

**Cost.** About 20 bytes of the leader's memory for each path, beyond `--memory`. Each epoch still reads the table a few times.
