# A task that stopped its node never ended

**Showed.** A mapper that sent its node `SIGSTOP` cost every node nine restarts. The hosts then gave up, and named no task.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host killed a silent node and started another, which the task stopped too. A parent is not told who has stopped its child.

**Fix.** The leader hears which tasks a silent node was running, and watches them. If a node falls silent under a watched task, or has used up
its eight restarts, its host sends it `SIGCONT`. The call then goes on, so it does not matter who stopped it. If the node stays silent it is replaced, and
once it has no restarts left that counts as a crash of its calls.

**Test.** `bad_tasks::a_task_that_stops_its_node_costs_few_restarts_and_ends`.

**Cost.** Such a task costs a restart or a few, and `--suspect-after` for each stop. A reducer that does the same costs each of its nodes eight restarts first.
A node that `SIGCONT` does not wake is then replaced after twice the time. An attempt has one more flag.
