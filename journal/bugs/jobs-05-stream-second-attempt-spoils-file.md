# A second attempt can spoil a file that a `stream` mapper writes

**Showed.** With no fault, a slow mapper runs twice at once. The loser is killed, and a file that it was writing is left
cut short. The job's own output is right.

**Cause.** As [in Python](jobs-05-second-attempt-truncates-file.md): overdue tasks are dealt a second time.

**Open.** `Job::has_side_effects` ends it, and is set if the command is seen to write a file that is named after its task. It is still open
for a file that a script or a program names by itself. If it were set for every command, a node on which every command
hangs costs a minute, and ten more if the retry comes back to that node, as it may on one host:
`the_tasks_of_a_node_that_crawls_are_taken_over` would then fail now and then. So retries must first avoid the node that
has failed.

**Test.** `a_slow_command_has_its_files_to_itself` in `known_issues/stream.rs`, which is expected to fail. For what is mended,
`a_mapper_that_writes_a_file_named_after_its_task_has_side_effects` in `jobs/stream`.

**Cost.** Such a mapper that hangs costs a minute or more instead of a second, and a slow host holds up the end.
