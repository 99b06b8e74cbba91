# Hosts that had been left behind exited 1 beside a complete job

**Showed.** The leader's writes were held up for ten seconds, and then failed. Meanwhile a host that had been cut off took the job over, and finished it. The old leader and its members
exited with the commit's error, though the output was in place.

**Found by** the simulator's seed 80, when an unrelated change took one file call out of each launch.

**Cause.** A failed commit ends the launch if other members fail in the same way. They did, since the finished job's folders were gone. Nobody looked at the log first.

**Fix.** Before an error of storage ends a launch, the host looks for a later epoch without itself, for five seconds at most. If there is one, it follows that.

**Test.** That seed failed before the fix and passed after it, on the same commit. Seeds shift with every change, so no test pins this case.

**Cost.** A few reads of the log, before a launch fails for an error of storage.
