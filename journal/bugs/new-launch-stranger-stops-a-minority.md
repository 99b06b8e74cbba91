# Another account can stop a minority of the hosts as they start

**Showed.** One host of two had started. A process without the job's secret listened on the other's port, and repeated
what the first tells a caller that it turns away. The host exited 1, and blamed its mounts. No saved work is lost.

**Cause.** That answer is how a host learns that it has [a state folder of its own](mounts-09-private-state-runs-its-own-job.md).
The two ends then share no secret, so it cannot be signed.

**Open.** No fix has been tried. Ignoring the answer would let a host without the state's mount run a job of its own
again, which is worse. A majority is never stopped, and another `--port` gets round a stranger who stays put.

**Test.** `a_stranger_on_a_missing_hosts_port_does_not_stop_a_minority` in `crates/cli/tests/processes/known_issues/hosts.rs`.

**Cost.** None.
