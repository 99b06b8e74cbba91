# Pauses or kills of its node get a sound task blamed

**Showed.** The nodes of three hosts were paused for twice `--suspect-after`, again and again, under one long task. The fifth pause failed the job.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** So that [a task that stops its node](new-control-task-that-stops-its-node.md) was named, each silence counted as a crash of the node's calls.

**Open.** Pauses by a signal are mended: the host has the node go on, and nothing counts against the task. A debugger or a frozen cgroup that holds one node
thirteen times still does. So do five kills, and no fix is possible for those. A node that an operator kills five times under one task looks the same to its host as one
that the task kills each time, or has the kernel kill for its memory. The first job should go on, and the second must name the task. No saved work is lost.

**Test.** `bad_tasks::any_number_of_pauses_counts_against_no_task`, and `known_issues::pauses::any_number_of_kills_counts_against_no_task`.

**Cost.** See the other page.
