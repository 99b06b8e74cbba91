# A job that was killed just before its rename published the answer of an old table

**Showed.** A table that a `stream` command names was edited while the job was stopped. The resume exited 0 with the old answer, even under `--overwrite`.

**Found by.** A tester of the operator's chores.

**Cause.** A sealed job counted as finished, and a finished job does not compare such files, since it no longer knows which of them varied as it ran.

**Fix.** That is known until the rename. So a command that finds the output still staged compares what a resume does: it is refused, or runs the job again under `--overwrite`.

**Test.** `publishing::a_sealed_output_is_not_published_if_a_file_of_its_command_has_changed_meanwhile`.

**Cost.** Each host of such a launch plans once more.
