# A late host with the earlier command replaced the newer job

**Showed.** By the design: a host that started after an `--overwrite`, with the command that this had replaced, discarded the newer work in turn.

**Found by.** A review, at 96c0ee4b.

**Cause.** `--overwrite` applied to whatever launch a host found as it started.

**Fix.** A command that an unfinished `--overwrite` has superseded may not discard all that the newer one has saved. The refusal names `undo`, which also brings the earlier work back.
Nor does a host replace a finished job of another command that was launched after the host had started, while it was paused or waited for storage.

**Open.** A command of one host, or of most of a list, that starts only after the newer job was launched, still replaces that once it has finished. No fix is possible. It is the same command, on the same storage, as that of a user who has changed a workflow's rule back. Refusing it would fail that rule.

**Test.** `undoing::a_late_host_with_the_earlier_command_does_not_replace_the_newer_job` and `a_host_that_was_held_up_as_it_started_does_not_replace_a_newer_job_that_has_finished`. Expected to fail: `known_issues::saved::a_late_lone_host_does_not_replace_a_newer_job_that_has_finished`.

**Cost.** Going back to the earlier command takes `undo` first.
