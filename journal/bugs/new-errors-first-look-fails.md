# A host that cannot use the log as it starts exits 1, though the others finish

**Showed.** A host on which the log cannot be read or synced at its start says so and exits 1, after 30 s if the error
may pass. The others finish with the right output, but under `srun` that one status fails the step.

**Cause.** A host begins with a look at the log. Without it, it cannot tell a finished job from one that has yet to
start, nor an earlier launch's ending from this one's. The same goes for one that cannot read the secret, or cannot
leave its address in the state folder.

**Open.** A host that [only cannot make the folder and the secret](new-errors-host-fails-as-it-starts.md) now stays. To
go on without the log, it would have to learn all of it from its peers, and might wait for ever for a job that had ended.

**Test.** `known_issues::storage::a_host_that_cannot_use_the_log_as_it_starts_exits_with_the_others`.

**Cost.** A wrong status on that host. The same command, run again, finds the job finished.
