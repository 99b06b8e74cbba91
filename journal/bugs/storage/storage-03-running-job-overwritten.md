# `--overwrite` discards the work of a job that runs on another machine

**Showed.** An edited command on a login node at once discarded the saved tasks of a job that was running on a compute node.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** A refused connection was taken as proof of death. A job of one host listens only on its own machine, so it refuses
every other.

**Fix.** Before a launch discards work, or changes the settings of one that has not ended, `safeguards::await_stillness` watches
the heartbeat and the log. If either moves, the command is refused. A resume by the same command still goes by the connections.

**Test.** `publishing::a_job_that_runs_on_another_machine_is_not_overwritten`.

**Cost.** Such a launch after `kill -9` waits for twice `--suspect-after`, which is 20 s. A job that is paused for longer still
[counts as dead](new-state-paused-job-overwritten.md).
