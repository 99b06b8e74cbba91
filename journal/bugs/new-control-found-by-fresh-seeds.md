# Rare false failures, exclusions and long waits in fresh seeds of the simulator

**Showed.** At 64b51d3, 33 of 68,000 fresh seeds failed. With the fixes below, about one in 5,000 still does, so `make simulate` does not pass. None gave a wrong answer.

**Cause.** Mended: [every thread hangs](new-control-every-thread-hangs.md), [a stop's save fails](new-control-failed-save-spoils-a-stop.md),
[a power cut under `--overwrite`](new-control-power-cut-leaves-a-marker.md), [a lone host's old failure](new-control-lone-host-blamed-later.md), [a cached listing](new-control-stale-listing-hides-sound-parts.md),
[errors in loading](new-control-outage-fails-the-loading.md), [a probe's name](new-control-probe-left-behind-fails-a-trial.md), [a hung trial](new-control-hung-trial-blocks-a-takeover.md),
[`--overwrite` with nothing to do](new-control-overwrite-fails-an-unchanged-job.md), [another host's old failure](new-control-old-failure-ends-a-stalled-host.md),
[an early stop](new-control-early-stop-hangs.md), [a plan that shows late](new-control-plan-found-late-ends-the-launch.md), [two kinds of stall](new-control-one-stall-lengthens-all-waits.md), and
[a full disk beside a missing mount](new-control-full-disk-hides-a-missing-mount.md). Besides, stalls of storage added up against a host that was loading,
a host waited out each round of a check that had no verdict, and the simulator itself damaged an old output by another name.

**Open.** For these no fix has been tried. The same command mends each failure, and each excluded host returns by its trial.

- A mount that is wrong for a moment can end the launch on a sound host too: if most hosts of a few have a wrong one as they plan, or one of two does and cannot know it.
- After one stall, an unrelated one in the same step of a wave is waited for ten times as long. It looks like work that is long wherever it runs.
- A task that crashes on two hosts goes back to a third whose reads hang, and is waited for there for ten minutes. That may be [the only host that can run it](new-control-long-task-on-the-only-able-host.md).
- Errors of storage that last over four seconds can get a host excluded that was loading or planning just then.
- A leader that was held up after the seal can exit 1, for a file in the folders that another host has cleared away on finishing the job.
- The simulator does not expect a lone host's commit to stall while its mount is gone, nor an exclusion that slow commits or a hang delay by over a minute.
- [A first look that is cut short](new-control-first-look-cut-short.md) has a page of its own.

**Test.** `known_issues::seeds` has the first, and `health::tests::a_stall_does_not_lengthen_the_wait_for_an_unrelated_one` the second. `a_task_that_crashes_does_not_go_back_to_where_it_has_hung` has the third. Only the simulator shows the others, in `logstep-sim seeds 50000`.

**Cost.** `make test` runs 800 seeds, so about one commit in eight meets one of these.
