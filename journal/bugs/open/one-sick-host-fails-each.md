# One sick host fails the samples of `--each`

**Found by** an independent test.

**Shows.** One host of three lacks a mount that a command reads, or crashes its tool by SIGILL. The command is tried four times on that host alone. All hosts exit with 1, and blame the sample. `stream` excludes the same host, and finishes.

**Cause.** Every status but 126 and 127 is taken for the sample's fault, and a `BadGroup` sets the sample aside at once. A full `$TMPDIR` did the same, and [now counts against the host](../../failed-writes.md).

**Why it is open.** To report such a failure as the host's would have each bad sample exclude a sound host, since the same node is given it again. The leader must deal a bad group to a second host, and judge by the two answers.

**Test.** Expected to fail: `each::a_command_that_crashes_on_one_host_alone_is_run_on_another`.
