# Panics, limits and orphans

A new user's trial of 1202b75 found three ways to end badly that had nothing to do with the cluster. The tests are in
`crates/cli/tests/processes/crashes.rs`. These choices were made by reasoning, and only the chosen ones were built.

## A panic in a job

Our own release profile aborted on a panic, so we never saw what Cargo's default does: it ends the worker thread alone, the
task stays "running" for ever, and the job hangs.

Every call into a job now catches a panic and makes it an error, which fails that attempt. A panic in the engine must still
end the process, so a hook aborts unless the thread is inside a job's call or is one that the job started. That made it safe
to let our release profile unwind too. Under `panic = "abort"` nothing can be caught: the node crashes, and the crash counts
as the failed attempt.

The simpler hook, which aborts whenever the thread is not inside a call, would also abort for a job's own threads. A job that
uses a thread pool, and handles its panics, would then lose its node.

## `ulimit -v` and `ulimit -u`

Under `ulimit -v 4000000` every node crashed nine times. The default budget came from the machine's free memory, and the C
library reserves 64 MiB of address space for each of its arenas, of which we allowed up to 256.

A process cannot recover from a failed allocation, so the need is estimated beforehand: twice the budget, the shared files,
128 MiB for the program, 16 MiB a thread, and an eighth of the limit for arenas. For `ulimit -u` we count the user's threads,
and allow twelve for each worker, since it and a reducer may each run a short pipeline. Defaults shrink to fit, and explicit
options that do not fit are refused with the limit that would do. The estimates are generous, so some jobs are refused that
would have run.

## Commands that outlive `kill -9`

A host cleans up after a dead node, and a node after a dead host. If both are killed, nobody is left.

| Option | Why not |
| --- | --- |
| `PR_SET_PDEATHSIG` on each command | It kills the shell, and not the stages of its pipeline. |
| A PID namespace or a cgroup | Many clusters do not let users make one. |
| A process group for each command, killed by the kernel through `F_SETOWN` when a pipe closes | `timeout` and `setsid` leave the group, and a pause of the host's group would no longer reach the commands. |
| A guard that runs our own program | `pkill -9 logstep` would kill it with the rest. |
| **An idle `sh` for each host, waiting on a pipe** | Chosen. When the pipe closes it kills whatever has the host's mark in its environment, and their descendants. |

A process that has both cleared its environment and lost its parent escapes.
