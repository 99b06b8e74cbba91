# The shape of the control plane

Code: `crates/protocol/src/coordinator.rs`, `crates/engine/src/node/leader.rs` and `crates/timing`.

## The problem
Between the first two versions the engine grew from 24,000 lines to 38,000, one case at a time. A review of 40ce9da counted
14 detectors of "slow or silent", 13 retry ladders, six places that excluded a host, and 134 fixed durations. `Coordinator`
had 31 fields, seven of which were one state. The whole engine had three assertions. It was not only ugly: the mechanisms
[undid each other](sick-hosts.md#the-problem) as soon as several hosts were sick.

## Options
| Option | |
| --- | --- |
| Patch the five causes | A patch of 50 lines had already mended the case of slow processors. But it was a seventh place that excluded hosts. |
| Write a new control plane beside the old | The log, membership and the data path were sound, and the simulator drives the production code. Nothing was to be gained by leaving them. |
| Rebuild in place, by one author, with the simulator as the judge of each step | Chosen. |

## What it is now
- **States are enums.** The leader is `Loading`, `Recovering` or `Leading`. The coordinator has one `Activity`, a `Course`, and
  `Commits` with at most one effect under way. Each command has its own `Answer`. A wrong order of calls fails an assertion.
- **`protocol` does no I/O,** and depends on neither `net` nor `io`.
- **One [judge](sick-hosts.md)** names every host that is excluded for how it works. A host resigns by itself only for a wrong
  mount, or as a planner that another has overtaken. In both cases there may be no leader to ask.
- **One table** in `logstep-timing` has the fixed durations, each with the job that it does, and one `Backoff` has replaced
  the ladders.
- **Benchmarks are workloads.** The host had 14 branches for them. Each of their hosts now keeps a log of its own in a
  temporary folder, and the host cannot tell them from jobs.
- **Deleted:** probes, health checks, quotas of slow hosts, [cells and resumable reduces](cells.md), and the second way to
  inspect the output.

## What was not merged
Second opinions are asked in three places, where there were five. The leader asks other hosts about
[damaged files](second-opinions.md), a host asks a witness about an error of storage, and the hosts that rerun a finished job
share [one check of its inputs](listing.md#a-rerun-of-a-finished-job), of which a refusal must be made twice. The second must work when the leader's own
mount is bad, and the third when there is no epoch at all and the state folder may be read-only. So neither can be a command.

## Wrong guesses
- **That a retry which is dealt will run.** In seed 50 of the simulator, calls that had hung filled a node's threads, and the
  job waited for ever on a retry in its queue. Such a node is now replaced (4773217).
- **That any traffic shows a node to be alive.** A reducer that hung went unnoticed for as long as the map went on reading beside it.

## What it came to
Counted as literals in the engine's crates, the fixed durations fell from 132 to about 70. Nearly all are in the table.

**The engine did not shrink.** Its crates' sources, without test files, went from 39,600 lines at 40ce9da to about 47,000. Removing
cells took out 1,080, but the rebuilding itself (312b0a6) added 2,100 with its tests: the judge and the typed answers are longer than
the probes and the flags were. The rest is other work, such as checksums, mounts, appended output and `--overwrite`.
