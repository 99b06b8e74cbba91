# A late host with the earlier command replaced the newer job

**Showed.** By the design: a host that started after an `--overwrite`, with the command that this had replaced, discarded the newer work in turn.

**Found by.** A review, at 96c0ee4b.

**Cause.** `--overwrite` applied to whatever launch a host found as it started.

**Fix.** A command that an unfinished `--overwrite` has superseded may not discard all that the newer one has saved. The refusal names `undo`, which also brings the earlier work back.
Nor does a host replace a finished job of another command that was launched after the host had started, while it was paused or waited for storage.
The file server's dates must agree on that order. By the hosts' clocks alone, one simulated job in 500 was refused for nothing.

**Limit.** A command of one host, or of most of a list, that starts only after the newer job was launched, replaces that once it has finished. Take a user who changes a workflow's rule back at that moment, in the same allocation.
That process has the same command, variables, start time and storage, and must replace the job. So nothing can tell the two apart.

**Test.** In `undoing.rs`: `a_late_host_with_the_earlier_command_does_not_replace_the_newer_job`, `a_rule_that_is_changed_back_replaces_the_finished_job` and the one after it.

**Cost.** Going back to the earlier command takes `undo` first.
