# Pauses of its node get a sound task blamed

**Showed.** The nodes of three hosts were paused for twice `--suspect-after`, again and again, under one long task. The fifth pause failed the job.

**Cause.** So that [a task that stops its node](new-control-task-that-stops-its-node.md) is named, each silence counted as a crash of the node's calls.
A host cannot tell who has stopped a node.

**Open.** It is mended in part: a silence now counts only once the node has been restarted eight times in a row, where its host would otherwise give it up.
So thirteen pauses of a node without its host, none half an hour after the last, still fail the job if one call meets the last five. No saved work is lost.

**Test.** `bad_tasks::but_a_few_pauses_count_against_no_task`, and `known_issues::pauses::any_number_of_pauses_counts_against_no_task`.

**Cost.** A task that does stop its node is named later.
