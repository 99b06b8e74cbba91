# A launch wrote its epoch into a gap in the log

**Showed.** One record was missing from the middle of the log, as after a partial restore. A launch took its place. It was killed before its sweep,
and the next one exited 0 without a whole wave's keys. Stopped instead of killed, it never ended.

**Found by.** A tester of operations.

**Cause.** [The check for gaps](storage-12-missing-log-record-hangs.md) searched for the log's end by itself, from the first record, and passed over the gap.
The host's own search began where the heartbeat said, and stopped at it.

**Fix.** The check begins at the very position that the launch is about to take, or where the other search stops if that is earlier.
A record that is deleted while its launch runs is not looked for.

**Test.** `state_folder::no_gap_in_the_log_is_filled_whatever_the_heartbeat_says`.

**Cost.** None.
