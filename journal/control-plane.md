# The shape of the control plane

Code: `crates/protocol/src/coordinator.rs`, `crates/node/src/leader.rs` and `crates/timing`.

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

The [votes for `--overwrite`](overwrite.md) are a fourth place, and were not folded into the rerun's check either. A rerun lets thousands of hosts take
one verdict without checking. A vote needs two hosts that each plan, among a majority that started together. With one mechanism for both, every
`--overwrite` would plan once more, and a verdict that an earlier run had left could discard work.

Input is still listed in two ways, in the plan and by listing tasks, because `stream` needs its tasks numbered from 0 before any runs.
`Folder::open` still lists the folder of a file that seems missing, which is how it tells a blind client from a lost file.

## Wrong guesses
- **That a retry which is dealt will run.** In seed 50 of the simulator, calls that had hung filled a node's threads, and the
  job waited for ever on a retry in its queue. Such a node is now replaced (4773217).
- **That any traffic shows a node to be alive.** A reducer that hung went unnoticed for as long as the map went on reading beside it.

## What it came to
Counted as literals in the engine's crates, the fixed durations fell from 132 to about 70. Nearly all are in the table.

**The engine did not shrink.** Its crates' sources, without test files, went from 39,600 lines at 40ce9da to about 47,000. Removing
cells took out 1,080, but the rebuilding itself (312b0a6) added 2,100 with its tests: the judge and the typed answers are longer than
the probes and the flags were. The rest is other work, such as checksums, mounts, appended output and `--overwrite`.

## A second pass for size
We then read the rest of these crates for twins, dead options and needless layers, hoping for thousands of lines. It gave 178.

| What went | Commit | Lines of code |
| --- | --- | ---: |
| Public items that nothing used. Marking every one deprecated, to see which drew no warning, found eight | f3536b6 | -77 |
| The listings' second, in-memory form, which only `--serial` used | b687e4e | -41 |
| Two of three ways to start a thread | ba14d26 | -37 |
| A struct that only carried arguments, and a second count of the bytes loaded | 55f2030 | -35 |
| The shuffle benchmark's copy of the router's tally | a261313 | -18 |
| Separate walks back through the log, for the last seal and the last progress | d585769 | -11 |
| The dry run's own check of saved work | 6e5a94b | -5 |
| Retry ladders that were not yet a `Backoff` | e32de1a, 84795d4 | +3 |
| Three of four searches for the cause inside an error | b09988c | +7 |
| The second `is_listed`, and nested waits for a hidden name | 67971b1 | +25 |
| Three [findings of the independent check](independent-check.md) | b47792a, c93ecc5, d84a06d | +11 |

Other fixes added more than that in the same hours:

| Commit | Code | Tests |
| --- | ---: | ---: |
| 40ce9da, before the rebuilding | 37,881 | 4,233 |
| bc4a6a6, before this pass | 44,246 | 5,791 |
| a261313, after it | 44,513 | 5,935 |

This counts comments and blank lines. Unlike the figures above, it takes test modules inside a source file for tests too.

```sh
git grep -e '' COMMIT -- crates/{engine,protocol,store,collective,net,io,api,launcher}/src | awk -F: '
  $2 != file { file = $2; test = file ~ /tests|state\/format|census|simulation|fixtures/ }
  $3 == "mod tests {" { test = 1 }
  { lines[test]++ } END { print lines[0], "code,", lines[1], "tests" }'
```

The wrong guess was that so much growth must hold many copies. A detector of duplicated code found almost none, and each larger mechanism
that we weighed serves something that the guides promise. Thousands of lines would mean giving up some of those promises.

## A third pass

`membership-sim` had a file server of its own, and checked the log's durability and fence on it, as `sim` and the model checker both do.
For its sake alone the log was `async` code over a trait, with a blocking wrapper round it.

| Option | |
| --- | --- |
| Run its scenarios in `sim`, and delete it | Not built. It runs 8,000 hosts, and 785 hours of faults in minutes. In `sim` each host has dozens of stacks, and ticks a hundred times a second. |
| **Give it a model of the log: a list** | Chosen. It now depends on `collective` alone. The log is one blocking type, where it was three and a trait. |

`Workload` had a method for each step of a launch, though only jobs have those. It now gives the job, if there is one. Two loops that wait while another host's check advances are one.
Seven durations had the value and the job of another, so 40 are left of 47. Fewer would give one name to unrelated things.

**The aim was 4,000 lines, and about 600 went.** No dead or copied code was found. These looked like one job done twice, and were kept. None of the merges was built:

| Kept | Because |
| --- | --- |
| `freeze` and `agreement`, beside `late_looks` | The first two let a job start without its slowest host. The last holds the output for a host with other mounts that comes later. Each alone breaks a promise. |
| The rounds of a rerun's check | `views` has a scenario for each. One level would save about 100 lines. |
| A second listing of each source | It is the only guard against a host that sees an old copy. |
| The judge, beside `health` | One compares rates, and the other counts failures. Without its gauges of nodes, links and writes, a slow one of each holds up the job. |
| `orphans` and `lost_reducers` | They bound what a task or a reducer that takes down hosts can do. |
| Gateways, and the host's coalescing of writes | Both won their measurements. |

So a much smaller control plane must promise less. Most would go with two promises: that hosts which see different files are found out, and that slow hosts are excluded.
