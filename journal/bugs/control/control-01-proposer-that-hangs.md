# Nobody timed out the host that must propose the next epoch

**Showed.** The job stood still when no write of the leader's host returned, or of its successor's. Also `known` 4,
`mounts` 5 and `flaky` 5.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** Only the most senior member proposed a view, and it was passed over only if a look-up of a name hung too.

**Fix.** Each junior member in turn proposes, without the seniors that have failed to, and a host whose log thread is
overdue probes with a write. The wait for that turn survives pauses of storage ([control
2](control-02-cut-host-on-busy-server.md)), and leaves out the time in which a member starts nodes. The heartbeat can no
longer hang a proposal ([flaky 6](flaky-06-locked-heartbeat-holds-up-everyone.md)).

**Test.** `slow_hosts::the_job_finishes_though_no_write_of_the_first_two_hosts_returns`, and the simulator's
`ChokedWrites`.

**Cost.** About twice `--suspect-after` for each senior that hangs. It is excluded, and loses its unsaved work.
