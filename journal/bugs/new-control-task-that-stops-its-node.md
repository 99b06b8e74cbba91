# A task that stops its node was never named

**Showed.** A mapper that sent its node `SIGSTOP` cost every node nine restarts. The hosts then gave up, and named no task.

**Cause.** A host counted the calls of a node that had crashed, and not those of one that it killed for its silence.

**Fix.** It counts both alike, once the node has used up its eight restarts. Before that, [a pause counts against no call](new-control-pauses-blame-a-sound-task.md).

**Test.** `bad_tasks::so_is_one_that_stops_its_node`.

**Cost.** Such a task may stop every node eight times before it is named, which on a large cluster takes very long.
