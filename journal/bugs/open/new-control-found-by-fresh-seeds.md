# Rare false failures, exclusions and long waits in fresh seeds of the simulator

## The latest sweep
With [the team of all](../../teams.md#the-team-of-all), 6,050 seeds beyond those of `make test` were run, and all passed, with no new excuse. They ran on three builds around 3b6f95ff.
That is 4% of `make simulate`, and too few to show a failure that comes in one seed of 10,000, as the earlier ones did.

| First seed of the range | 0 | 200,000,000,000 | 220,… | 240,… | 260,… | 400,… | 500,… |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seeds run | 1,300 | 2,300 | 150 | 100 | 1,500 | 100 | 600 |

The range from 460,000,000,000, in which the leader is killed every 3 s, is no part of `make simulate`, and [fails](../../teams.md#lost-and-silent-leaders). So do [two of the first eight](../../teams.md#halving) from 450,000,000,000, for what they store.

## Earlier sweeps
Every seed below has taken another course since.

**Showed.** At 64b51d3, 33 of 68,000 fresh seeds failed. With all the fixes below but the last, 2 of 28,000 did, and the last mends one of those two. With it, none of 9,700 more failed. None gave a wrong answer.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Mended: [every thread hangs](../control/new-control-every-thread-hangs.md), [a stop's save fails](../control/new-control-failed-save-spoils-a-stop.md),
[a power cut under `--overwrite`](../control/new-control-power-cut-leaves-a-marker.md), [a lone host's old failure](../control/new-control-lone-host-blamed-later.md), [a cached listing](../control/new-control-stale-listing-hides-sound-parts.md),
[errors in loading](../control/new-control-outage-fails-the-loading.md), [a probe's name](../control/new-control-probe-left-behind-fails-a-trial.md), [a hung trial](../control/new-control-hung-trial-blocks-a-takeover.md),
[`--overwrite` with nothing to do](../control/new-control-overwrite-fails-an-unchanged-job.md), [another host's old failure](../control/new-control-old-failure-ends-a-stalled-host.md),
[an early stop](../control/new-control-early-stop-hangs.md), [a plan that shows late](../control/new-control-plan-found-late-ends-the-launch.md), [two kinds of stall](../control/new-control-one-stall-lengthens-all-waits.md), and
[a full disk beside a missing mount](../control/new-control-full-disk-hides-a-missing-mount.md). Besides, stalls of storage added up against a host that was loading,
a host waited out each round of a check that had no verdict, and the simulator itself damaged an old output by another name.

Later sweeps found more, some of them narrowed with `--faults`: [attempts that go back to a hung host](../control/new-control-attempts-go-back-to-a-hung-host.md),
[an input that is hidden for a moment](../control/new-control-input-hidden-for-a-moment.md), [wrong mounts on all members](../control/new-control-wrong-mounts-on-all-members.md),
[errors that were retried](../control/new-control-retried-errors-get-a-host-excluded.md), [a listing beside a hung host](../control/new-control-listing-waits-for-a-hung-host.md),
[an early listing](../control/new-control-early-listing-withdraws-the-output.md), [a retry that outruns the verdict](../control/new-control-retry-outruns-the-verdict.md), [a first look cut short](../control/new-control-first-look-cut-short.md),
[an old commit's error](../control/new-control-old-commit-ends-a-later-epoch.md), [a state folder that was never made](../control/new-control-state-folder-never-made.md), [a last member's first error](../control/new-control-last-member-fails-at-one-error.md),
[a member that sleeps through a stall](../control/new-control-paused-member-misses-a-stall.md), [a second member's turn](../control/new-control-second-member-gets-no-turn.md),
[a silent host's old report](../control/new-control-silent-host-held-to-an-old-report.md), [an old miss of a shared file](../control/new-control-old-miss-ends-the-launch.md), and [a dead link](../control/new-control-outsider-waits-on-a-dead-link.md).
An outsider was once seen to exit with a last member whose tasks had failed for its mount. Its seed was not kept. 8,500 seeds of wrong mounts did not show it again, and nor does
`sick_hosts::an_excluded_host_that_is_mended_takes_over_from_a_last_member_whose_tasks_fail`. One whose own storage stays stalled does so by design.
A leader was once seen to exit 1 after the seal, for a file that another host had cleared away. That may have been an old commit's error: 8,000 seeds that hold leaders up there did not show it.

The simulator's own expectations were wrong in six ways. It lost track of a damaged file that was joined. It did not allow a refusal if most voters lack the inputs for over four seconds,
a lone host's stalled commit while its log is hidden, a late exclusion for reducers that did fail or crash there, a task's fourth failure if a sick machine had caused some,
or [the exit of a host that has no storage](../launch/new-launch-one-wrong-mount-ends-paused-hosts.md) with the failure of the only other that it could reach.
That exit is allowed only after three times `--suspect-after` without storage. At b45064b1, seed 20031791 needs that excuse and 20030999 the one for crashes, and both pass with them.

Of the 100,000 seeds from 20,000,000, run on four builds as those last fixes went in, nine failed. None gave a wrong answer or lost work.
Four were of bugs that are now mended, three of the simulator's expectations above, and one [an outrun planner](../control/new-control-sound-host-is-excluded.md).
In the ninth, a command that was started again repeated a just exclusion of 70 s before, which the simulator took for a new one.
Two of the next 7,000 failed too. In one, a host whose writes hung passed on the failure of the only other, as designed.
The other, 20106342, is mended: a retry that had to run alone was given back at every tick, and was counted against the free thread that a hung task needed.
So did two of 20,000 at 4324aa40. Seed 20109310 is the first case below: a node's listing still showed only the earlier of two withdrawn folders, so a sound group was done again.
Seed 20115048 is the case of the outsider, by a rule that b45064b1 has too. It found a stray file in the sealed folder, and the only member had lost its storage for good.

In the work on 0.2.0, 7 of 20,000 fresh seeds failed, on three builds, and none of 300 with [streams of faults](../../streams-of-failures.md). One was a wrong mount that passed for another file system, which is mended.
Two were of the third case below, and of a task that crashed the leader. In four, the inputs were restored between two hosts' listings of one source, which ended the launch with "the hosts see different files".
Such a source is now listed again, for up to four seconds.

With [one deadline and one table](../../one-deadline.md), 12 of 105,300 seeds failed, on eight builds, and none of 14,000 on the last. None gave a wrong answer. Among what was mended meanwhile:

- A second stall was waited for ten times as long. It is four times now.
- A source that was touched between a lone host's listing and its review ended the launch. It is listed again.
- A new command took an exclusion from the launch before for its own.
- A paused leader, or a paused host that checked a finished job, took its own pause for another's delay.
- A host whose look at a finished job had passed failed all the same, if it could not write its verdict.
- An outsider that could not publish waited for ever for a member that had lost its storage. It now exits with its error after 30 s.
- A new leader counted a machine's loss against a long task a second time.
- A task that had waited out a stall of storage set the usual time, so a hung reducer got five minutes.
- A cached listing hid the folder that had just been withdrawn. That one is now looked up by its name.

A task that crashes the leader during a commit no longer gets that host excluded, either.

From 091957ff on, 21 of about 290,000 runs of `make simulate`'s seeds failed, on four builds. One build ran all 121,000, and 11 failed. None gave a wrong answer. These causes were mended, with no new excuse:

- A task that met a few seconds of I/O errors was given up after four attempts. It now has the six of an outage.
- A withdrawal of the output was not synced, if its own host had failed to.
- A second look at all inputs did not show that it was advancing.
- A folder that could not be looked at was said to be in the way.
- A hung task was said to have made no progress for 0 s.
- A node with one thread took minutes to link 1,200 tiny files. It now links up to eight at once.
- A host that rejoined after a shared file had been restored took itself for a changed command. That seed took another course on the next build, so the fix was not seen to work.
- [A planner was excluded](../control/new-control-planner-excluded-for-errors-of-all.md) for errors that it had waited out.
- The inputs were restored after one host had listed them alone, and it was out of the job during the review. It now gets 30 s to come back. If it does not, the launch still fails, since nobody can tell that from an old copy.
- A host that lacked the shared files became the last member while it asked a witness, and then waited for ever to be excluded. It now fails, and another host takes over.
- The simulator judged a repeated exclusion twice, and ran out of time in looking for hard links.

After 5d5d6d5f these were mended. Each change gives every seed another course, so only the first two, which have tests, were seen to work:

- Under `--keep-going`, four errors within two seconds failed the job a minute later (500000011033). Such a task now starts afresh, once, if others still succeed 30 s later.
- [Waves outlasted the gap between losses, and waiting hosts were left out](../../streams-of-failures.md#losses-in-the-log) (400000000441).
- A witness with a wrong mount of the state folder confirmed that a shared file was gone (93364). It now gives no answer.
- **Sound saved work was done again.** A pack was damaged, and its manifest was behind a wrong mount just then, so the other packs of that phase were given up too. That commit now fails, and is made again.
- The simulator judged an exclusion only when its victim spoke, which a new command did 78 s after the leader. It now judges the first mention, by either.

About 108,000 seeds were run meanwhile, on five builds, and six failed, none with a wrong answer. Two showed the last two causes above. The others are among those below, and one of them, a hang, only begins as the second case does.

From 52e3c77f on, these were mended, with no new excuse:

- A planner that had lost the race deleted the hidden folder of deliveries (700000002867, and one in 600 such seeds).
- [Three ways in which a sound host was excluded](../control/new-control-sound-host-is-excluded.md) (1763, 2222, 5839 and 34001026).
- A host whose first write hung started 10 s late, and `--overwrite` was refused for want of it (2515 and 22007). It now waits for 2 s.
- A task was blamed for hosts that had only been paused (400000000120). The loss of a host that has come back no longer counts.

At c0dd2313, 60 of 126,000 seeds failed: those of `make simulate`, and 5,000 that deliver. These causes were mended, with no new excuse and one fewer:

- [A damaged file was delivered](../samples/deliver-date-that-moves-late.md) (700000000867). A large output had a like gap, since its wait for dates began before its last check did (5511, at 6ac0e018).
- With skewed clocks, an `--overwrite` took the job that it was to replace for a newer one (49 seeds, such as 4519).
- [A host whose writes hung exited with the failure of the only other](../launch/new-launch-one-wrong-mount-ends-paused-hosts.md) (90292, and 29036 before 027574d0). Seed 35299 of that build took the same way out.
- A host that waited for another's last check was excluded for opening no epoch (18293). Test: `sealing::a_survivor_that_is_still_at_the_last_check_is_not_blamed_for_opening_no_epoch`.
- A shared file that one host missed during another check of its mount ended the launch (47826). Test: `conduct::tests::a_shared_file_that_is_missed_during_another_check_does_not_end_the_launch`.
- Of two planners, one removed the folder in which the other tried the destination (700000001879). Test: `delivery::a_planner_goes_on_though_another_has_removed_the_hidden_folder_that_both_were_trying`.
- A restored shared file made the same command a changed one (61764 and 65389). Test: `outside_faults::the_same_command_takes_a_paused_job_over_though_a_shared_file_has_been_restored`.

The simulator also put a slow commit's stall down to a hung read, and then had no cause for that read's own (6839). Its excuse was widened for that, without a bound, and that has been taken back. So seed 23712 now fails too, beside those below.

At d638dbd3 all 121,000 seeds of the engine were run, and 64 failed, none for a wrong answer. In one, the simulator lost track of damage in a staging folder that was taken over before its first link (2470).
These causes have been mended since, with no new excuse:

| Seeds | What showed | Cause | Change |
| --- | --- | --- | --- |
| 52, such as 1647 | `--overwrite` was refused, since "another command has run" | If the last planner's clock was ahead, the plan's change time decided, and not every mount has those. The plan's date cannot stand in, since the planner sets it | The date of the last epoch's record decides, which only the file server sets |
| 72798 | A record names a pack that is not all durable | The checker asked for the whole file, while another node was writing in it | It asks for the blocks and the index of each run that the record names. Asking for all up to the last run was our first try, and failed seed 12775, since nodes' runs interleave. A pack that is never synced still fails 30 seeds of 30 |
| 48530 | The job has not ended after five minutes | A task hung twice, and the second hang is waited for four times as long. The checker counted from when it had drawn that fault, a minute before the fault struck | It counts from the hang |
| 53704 | A sound host is excluded | A leader woke after 140 s and announced its old epoch, whose exclusion the checker judged a second time | What has been judged is not judged again in an epoch that is over |

Only the first is a change to the engine. Group commit gave every seed another course meanwhile, so only 12775 was seen to pass by its fix.
The first cause had shown in 2 of the first 4,000 seeds, and did not in 20,000 after its fix. Those had no other failure than 12775.

Since then, one of 2,000 seeds from 61,000,000 failed. The rerun of a finished job hung on the note of a share of its inputs, whose write never returned (61001355). Such a write is now given up after 10 s.
Seed 200000001440, in which a lone host's reads hang, once hung. It now takes another course, and 1,000 seeds with such reads did not show that again, so its cause is not known.

Seed 585 once gave up a sound manifest. One host's read of it had hung once, and the second witness was a host whose reads all hung, and which had just been excluded for that. A host that has left the job is no longer a witness.

**Open.** No whole sweep has been run since, so `make simulate` is not known to pass. These seeds of d638dbd3 now take another course, and their causes are not mended:

| Seeds | What showed | What is known |
| --- | --- | --- |
| 50347 | A host is excluded while no fault excuses that | Its reducer had really failed. Slow commits put the verdict off for two minutes, and the checker took an earlier phase for the wave's |
| 29983, 58855, 500000008225 | The same | Not traced |
| 86549 | An output is withdrawn, and the simulator knows of no damage in it | Nothing is lost. A host announced the rename in a private copy of the state folder, and renamed the true folder just after its mount was mended. The user took that output away. The next launch took the sealed folder for [deleted](../launch/mounts-11-sealed-folder-deleted.md), and began to make it again |
| 500000006788 | A shuffle stalls for 40 s with no known cause | Not traced |
| 400000000343, 400000000441 | The simulator uses up its 120 s of processor time | The machine was loaded. Not traced |

Earlier builds showed the following. Seeds 6839, 35299, 43003, 57543 and 500000012270 pass at d638dbd3, perhaps only because they take another course.

- A host that could not plan during an outage may exit with that error a minute later, if no other launches (57543 and 500000012270, at c0dd2313). Planning now outlasts outages, which may have mended it.
- The inputs are restored after one host has listed them alone, and that host never comes back (43003). The others see the same if they have an old copy, so they refuse.
- A host that another has told of a refusal may plan on for a moment, and print that `--overwrite` discards the job, before it exits.
- With `--faults 'BadMount(Empty'`, 7 seeds of 3,000 failed. In one, the error named the wrong folder, which is mended. In the others, most hosts or all members had a wrong mount at once, and a host that had none, or none any more, exited
  with the job's error. In four of those, the hosts that listed a source [lacked it for a second](../control/new-control-input-hidden-for-a-moment.md).
- A long task may be blamed for taking down hosts, if by chance it was on four machines as they were lost, soon after a leader was.
- Under a pause every 8 s, four hosts with nodes of 256 KB ended no wave for two minutes: its planning and shuffle alone filled the gap.
- The simulator forgets which exclusions it has judged whenever any host joins. So it still fails a restarted command that repeats an old one.

**Test.** `seeds::the_seeds_that_have_failed_a_whole_sweep_pass` replays those of d638dbd3. They pass, which shows little once their course has moved. It runs only with `--ignored`. The last list has no tests. At 5d5d6d5f, seed 93496 shows the long task.

**Cost.** Before 0.2.0 about one fresh seed in 11,000 failed. `make test` runs 800, so about one in fourteen of the commits that changed their course met a failure.
