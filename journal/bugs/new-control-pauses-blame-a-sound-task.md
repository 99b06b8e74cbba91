# Pauses or kills of its node get a sound task blamed

**Showed.** The nodes of three hosts were paused for twice `--suspect-after`, again and again, under one long task. The fifth pause failed the job.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** So that [a task that stops its node](new-control-task-that-stops-its-node.md) was named, each silence counted as a crash of the node's calls.

**Fix.** After a pause by a signal, the host has the node go on, and nothing counts against the task. A kill counts only as [a quarter of an outage](../outside-faults.md#kills),
unless the kernel or one of the job's own processes is seen to be behind it.

**Open.** A kill of the task's own command, and not of its node, counts as an error, so the fourth fails the job. `known_issues::kills` is expected to fail.

**Limit.** The 24th kill under one task fails the job, and so does a debugger or a frozen cgroup that holds one node thirteen times. There must be some such number: a daemon that
always kills a task for its memory looks the same, and that task must be named. No saved work is lost.

**Test.** `bad_tasks::any_number_of_pauses_counts_against_no_task`, `outside_faults::a_task_and_a_reducer_each_outlast_a_dozen_kills_from_outside`, and `health::tests::a_task_that_is_always_killed_is_named_in_the_end`.

**Cost.** Such a daemon's victim is named after 24 epochs instead of five. So is a Rust or `--unwatched` task that sends its own node `SIGKILL`.

**Open.** A host now gives up a node after about 33 outside kills with no progress between them, where it allowed 30 minutes. That has no test yet.
