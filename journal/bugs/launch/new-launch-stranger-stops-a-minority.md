# Another account can stop a minority of the hosts as they start

**Showed.** One host of two had started. A process without the job's secret listened on the other's port, and repeated
what the first tells a caller that it turns away. The host exited 1, and blamed its mounts. No saved work is lost.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** That answer is how a host learns that it has [a state folder of its own](mounts-09-private-state-runs-its-own-job.md).
The two ends then share no secret, so it was not signed, and any host gave it to any caller.

**Fix.** The answer has the host's seat, and a tag of the caller's challenge that is keyed by the state folder's path, which is never sent. So it can be neither repeated nor fetched from the host that is there.

**Open.** A stranger who knows that path can still give it. No fix is possible for that while the state folder holds the only secret. Take two runs of host 1 of two. In both it makes a new folder and a secret,
and finds at host 0's address a logstep with the same command and another secret. In one that is the user's, and host 1 lacks the mount: it must
not run, or it publishes where nobody will look. In the other it is another account's, run in a mount namespace of its own, and host 1 must run.
Its storage and every byte on the network can be the same in both. Waiting does not part them, since either may go away or stay. It would take a second
secret that all of the user's hosts share, and a host that lacks one mount may lack that too. So the safe outcome is chosen.
A majority is never stopped, and another `--port` gets round a stranger who stays put.

**Test.** `views::a_stranger_on_a_missing_hosts_port_does_not_stop_a_minority`. Expected to fail: `known_issues::hosts::a_stranger_who_runs_the_same_command_elsewhere_does_not_stop_a_minority`.

**Cost.** A host of an earlier release that has a state folder of its own is taken for a stranger.
