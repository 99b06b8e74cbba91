# Rare false failures, exclusions and long waits in fresh seeds of the simulator

**Showed.** At 64b51d3, 33 of 68,000 fresh seeds failed. With the fixes below, about one in 5,000 still does, so `make simulate` does not pass. None gave a wrong answer.

**Cause.** Mended: [every thread hangs](new-control-every-thread-hangs.md), [a stop's save fails](new-control-failed-save-spoils-a-stop.md),
[a power cut under `--overwrite`](new-control-power-cut-leaves-a-marker.md), and [a lone host's old failure](new-control-lone-host-blamed-later.md). So are five small ones. A cached listing hid a withdrawn
folder, whose sound part was then made again. A few errors of storage failed the loading of the shared files. Stalls of storage added up against a host that was loading.
A probe's file and folder had one name. A host waited out each round of a check that had no verdict. And the simulator itself damaged an old output by another name.

**Open.** For these no fix has been tried. The same command mends each failure, and each excluded host returns by its trial.

- `--overwrite` exits 1 on a finished job ("could not be checked"), if an input is hidden at its first look and is back when it plans.
- A mount that is wrong for a moment can end the launch on a sound host too: if one of two hosts sees a copy of `plans`, or if most hosts of a few each have a wrong one.
- Errors of storage that last over four seconds can get a host excluded that was loading or planning just then.
- After one stall, an unrelated one in the same wave is waited for ten times as long.
- If the last member dies while an excluded host's trial hangs, that host does not take over within five minutes. Probably it waits for the trial's limit of half an hour.
- A leader that was held up after the seal can exit 1, for a file in the folders that another host has cleared away on finishing the job.
- The simulator does not expect a lone host's commit to stall while its mount is gone, nor an exclusion that slow commits delay by over a minute.

**Test.** `known_issues::seeds` has the first. Only the simulator shows the others, in `logstep-sim seeds 50000`.

**Cost.** `make test` runs 800 seeds, so about one commit in eight meets one of these.
