# A task that stops its node was never named

**Showed.** A mapper that sent its node `SIGSTOP` cost every node nine restarts. The hosts then gave up, and named no task.

**Cause.** A host counted the calls of a node that had crashed, and not those of one that it killed for its silence.

**Fix.** It counts both alike.

**Test.** `bad_tasks::so_is_one_that_stops_its_node`.

**Cost.** A node that is paused from outside for longer than `--suspect-after` now costs its calls one of their five crashes,
as a kill from outside does.
