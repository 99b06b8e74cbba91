# A second attempt could spoil a file that a `stream` mapper writes

**Showed.** With no fault, a slow mapper ran twice at once. The loser was killed, and a file that it was writing was left
cut short. The job's own output was right.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** As [in Python](jobs-05-second-attempt-truncates-file.md): overdue tasks were dealt a second time. Reading the
command for the files that it writes missed those that a script or a program names by itself.

**Fix.** `Job::has_side_effects` is true of every mapper and combiner, and the guessing is gone. A retry avoids the nodes
on which its task has failed, since it would be given ten minutes on a node where every command hangs.

A slow host then held up the end by its last task, without limit if that was a retry. Now a node that the judge finds slow ends its attempt once others are idle, and it has taken as long as a hung one may.
Any other attempt is ended after ten times that, and each retry gets four times as long as the last.

**Test.** `streaming::a_slow_command_has_its_files_to_itself`, and `a_retry_avoids_the_node_on_which_its_task_has_failed`
in the coordinator's `health`.
Also `a_slow_node_gives_up_its_last_task_with_side_effects_if_others_are_idle` in `task_queue`.

**Cost.** A mapper that hangs costs a minute and ten times the usual time, instead of a second. With one host of three on which every
command hangs, a job took 71 s instead of 17 s. `the_tasks_of_a_node_that_crawls_are_taken_over` takes that minute. A slow host that the judge has not found holds up the
end by up to ten minutes and a hundred times the usual time. So does a mapper that spins.
A sound mapper that is as silent or as long [is started over](../python/new-python-waiting-task-started-over.md). See also [what this broke](new-stream-hung-attempt-not-taken-over.md).
