# An early signal left a process of `stream` behind

**Showed.** SIGTERM in the first 12 ms left a copy of the command for good, in about 50 starts of 300.

**Found by.** An independent test.

**Cause.** The trial of the tracer forks, and the fork waits on a pipe until it is traced. It held that pipe's other end too, so it never saw its parent die.

**Fix.** It closes that end first.

**Test.** `streaming::a_command_that_is_killed_as_it_starts_leaves_no_process`.

**Cost.** None.
