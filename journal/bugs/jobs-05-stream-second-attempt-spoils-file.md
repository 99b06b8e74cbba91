# A second attempt could spoil a file that a `stream` mapper writes

**Showed.** With no fault, a slow mapper ran twice at once. The loser was killed, and a file that it was writing was left
cut short. The job's own output was right.

**Cause.** As [in Python](jobs-05-second-attempt-truncates-file.md): overdue tasks were dealt a second time. Reading the
command for the files that it writes missed those that a script or a program names by itself.

**Fix.** `Job::has_side_effects` is true of every mapper and combiner, and the guessing is gone. A retry avoids the nodes
on which its task has failed, since it would be given ten minutes on a node where every command hangs.

**Test.** `streaming::a_slow_command_has_its_files_to_itself`, and `a_retry_avoids_the_node_on_which_its_task_has_failed`
in the coordinator's `health`.

**Cost.** A mapper that hangs costs a minute or more instead of a second, and a slow host holds up the end until it is
excluded. `the_tasks_of_a_node_that_crawls_are_taken_over` takes that minute.
