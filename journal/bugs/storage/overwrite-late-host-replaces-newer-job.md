# A late host with the earlier command replaced the newer job

**Showed.** By the design: a host that started after an `--overwrite`, with the command that this had replaced, discarded the newer work in turn.

**Found by.** A review, at 96c0ee4b.

**Cause.** `--overwrite` applied to whatever launch a host found as it started.

**Fix.** A command that an unfinished `--overwrite` has superseded may not discard all that the newer one has saved. The refusal names `undo`, which also brings the earlier work back.
Nor does a host replace a finished job of another command that was launched after the host had started, while it was paused or waited for storage.
The file server's dates must agree on that order. By the hosts' clocks alone, one simulated job in 500 was refused for nothing.

**Once the newer job has finished,** a late command cannot be told from a user who has changed a workflow's rule back. That process has the same command, variables, start time and storage, and must replace the job.
An independent test at 460e999b lost a corrected output that way. So the output is replaced, and kept: before it is deleted, the log is searched for an earlier launch of the command that has replaced it.
A queued command that has never run is in no log, and passes for a new one.

**Test.** In `undoing.rs`: `a_late_host_with_the_earlier_command_does_not_replace_the_newer_job`, `a_rule_that_is_changed_back_replaces_the_finished_job` and the one after it. In `last_copy.rs`: `an_output_is_kept_if_an_earlier_command_replaces_it`.

**Cost.** Going back to the earlier command takes `undo` first or, once the newer one has finished, leaves a folder to remove. One host reads the whole log once more at the end of an `--overwrite`.
