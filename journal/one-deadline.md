# One deadline, one table

Code: `judge.rs`, `task_queue.rs` and `coordinator/health/` in `crates/protocol/src`, and `crates/host/src/conduct.rs`.

## The problem

A review of 74314151 counted 16 loops that retry storage, 12 detectors of stalls, 14 ways to blame a host and 60 durations. Each had come with one bug's fix.
We set out to delete 4,000 lines by merging them, with every scenario of the tests on real processes still holding.

## One deadline

A map task that hung had four remedies. Its node ended it, if it was a command. The leader replaced the node of the oldest one, if no thread was free. The leader drained
hosts on which one hung. And a node had itself replaced if a retry found no thread. The leader also kept hangs apart from failures, with rules of their own.

Now the node gives up any task that makes no progress, and reports it as failed, even if its thread never returns. All else is what happens to any failure: it is tried on another host,
and the node is replaced if a retry finds no thread. A hang does not use up a task's four errors, since it may only have been a long wait.
Steps, saves and commits have the same formula: the least for their kind, or ten usual tasks, times a factor for each time that they were given up.

| Factor | |
| --- | --- |
| Ten | A second hang cost 10 minutes, and a second stall 200 s. Seeds of the simulator failed for that. |
| **Four** | They cost 4 minutes and 80 s. Work that is merely silent is started more often, but loses about as much: for an hour's wait 21 minutes in place of 11, and for two hours' 85 in place of 111. |

## One table

The judge had a module for each gauge. It is now one table, with one rule for a bad mark, one for a streak and one for a debt. What went:

- Loading had its own limit, and a clock that was carried across epochs and guessed by a new leader. Hosts now report how long they took.
- Of two hosts, the one whose reports paused was guessed at. [Nobody is](bugs/control/new-control-junior-of-two-is-blamed.md).
- A crawling link ordered both a save and a test write. The test write is enough.
- Failed steps were kept twice, once to blame the work and once the host. One list now gives each failure a *charge*, which is proven after so many epochs.

A wrong guess: that the judge need not know who holds up a save, but only who is late. With every host in a long reducer, one that wrote 100 kB/s ran up no debt, and
`slow_hosts` failed. [The same guess](blame.md#wrong-guesses) had been made before.

## The host's conduct

What a host does about an error of storage was spread over the event loop, in nine places. Each is now a kind of `Trouble`, and one `match` without I/O says whether the host
resigns, asks a witness, steps down, waits or exits. That is easier to read and to test, but it is no shorter.

## What came of it

**The goal was missed by far: about 430 lines went, net.** 2,400 were deleted, and 1,970 written. Most rules answer a scenario of the tests, so they moved and did not go.

| | Before this work | After |
| --- | --- | --- |
| Loops that retry storage | 10 | 7 |
| Remedies for a hung task | 4 | 2 |
| Modules of the judge, with `failing` | 7 | 4 |
| Fixed durations | 59 | 47 |

The durations that went had equal values, so nothing waits longer for it. The other detectors of stalls are all still there. A much smaller control plane would have to promise less.

## What was not merged

None of these was built, so there are reasons and no figures.

| Merger | Why not |
| --- | --- |
| A host's check of its mount, in place of the gauges of writes and links | A megabyte's write waits behind the host's own spill, so the reducer of a giant key would be excluded, and then the next. [Probes lost before](probes.md). |
| Failed tasks as one more gauge, with no trial inside the view | In a small job a sick host fails all tasks at once, and then has none. Only a trial tells that from an outage that has passed. |
| A pause in place of the trial outside the view | Each return of a host that is still sick costs two epochs. |
| Joining as saved tasks, which a late writer may repeat | A paused node would write to the published output. Its bytes are the same only if it checks them first, which takes a checksum for each megabyte of a section. And it would make an index older than its data. |
| The leader alone deletes the work | Millions of files take it many minutes. |
