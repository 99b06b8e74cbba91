# Hosts, waves and failures

- [Lasting errors in the log, and a commit that hangs, were awaited for ever](awaited-for-ever.md)
- [Nobody timed out the host that must propose the next epoch](control-01-proposer-that-hangs.md)
- [A host that is cut off from storage blocks every epoch while the server is busy](control-02-cut-host-on-busy-server.md)
- [A commit that takes over 20 s is redone for ever, and every leader is excluded](control-03-slow-commit-livelock.md)
- [A write or read that hangs during a shuffle is never blamed on its host](control-04-shuffle-write-hangs.md)
- [Hosts are drained for good after a failure that has passed](control-05-drained-for-ever.md)
- [Old failures of tasks that have since succeeded fail the job](control-06-stale-failures-fail-job.md)
- [A reducer that takes down its host takes down every host](control-07-reducer-takes-every-host.md)
- [One host with hung tasks stops the whole map while storage is slow](control-08-hung-host-takes-window.md)
- [Hosts that keep being dropped are never excluded, and keep a wave from ending](control-09-flapping-hosts.md)
- [A leader that hangs while it reads the log is never replaced](control-10-leader-hangs-reading-the-log.md)
- [Exit status 75 with nothing saved, if the leader's node dies as the job is stopped](control-11-stop-without-saving.md)
- [Hosts that are lost for other reasons get a sound task blamed](control-13-restarts-blame-sound-task.md)
- [With over 16 hosts, a stall of all of them is blamed on some](control-14-stall-of-all-blamed-on-some.md)
- [A program that its user could not read hung, and ignored SIGTERM](control-15-execute-only-program.md)
- [Many crashed reducers make each tick quadratic](control-16-crashed-reducers-slow-leader.md)
- [A slow host of two is never excluded](flaky-01-slow-host-of-two-stays.md)
- [A slow write that is the only one in its save is held against itself](flaky-02-lone-slow-write-never-judged.md)
- [A task that runs a while before it takes down its host takes down every host](flaky-03-slow-killer-task-takes-every-host.md)
- [A task that crashes its node costs more than ten epochs](flaky-04-crashing-task-costs-many-epochs.md)
- [A lock on the heartbeat file holds up the next epoch, a rerun and `status`](flaky-06-locked-heartbeat-holds-up-everyone.md)
- [A node that hung or was killed left a draft in a finished job's state folder](hung-node-leaves-a-draft.md)
- [A crash of the leader that is bound to recur is repeated nine times for each node](known-09-leader-crash-loop.md)
- [A short outage under a lone host's reducers failed the job](lone-host-reducers-meet-an-outage.md)
- [Further attempts at a hung task went to the host on which it hung](new-control-attempts-go-back-to-a-hung-host.md)
- [A bad task is named late, or never, if it hangs on one of only three hosts](new-control-bad-task-beside-a-hung-host.md)
- [A host that cannot see the input was let back in after ten seconds](new-control-blind-host-passes-write-trial.md)
- [A cached listing had a sound output withdrawn](new-control-early-listing-withdraws-the-output.md)
- [A job that was stopped as it began hung for ever on one call to the log](new-control-early-stop-hangs.md)
- [A host that had been paused took the end of a new launch for that of the old](new-control-end-told-without-its-epoch.md)
- [One host's errors in writing failed the job, if storage was slow](new-control-errors-outrun-the-mount-check.md)
- [A job waited for ever once a task had hung on each of its threads](new-control-every-thread-hangs.md)
- [Hosts that had been left behind exited 1 beside a complete job](new-control-failed-commit-beside-a-complete-job.md)
- [One host's failed write lost all hosts' unsaved work at a stop](new-control-failed-save-spoils-a-stop.md)
- [No job started if one call of the first host to the log never returned](new-control-first-applicant-hangs-in-one-call.md)
- [Nobody launched the job while the first host could not read the log](new-control-first-host-cannot-read-the-log.md)
- [A first host that cannot write the log keeps the job from being launched](new-control-first-host-cannot-write-the-log.md)
- [`--overwrite` was refused on a host whose log is hidden in the course of its first look](new-control-first-look-cut-short.md)
- [One host whose writes failed half of the time failed the job for all](new-control-flaky-writes-fail-the-job.md)
- [Of two hosts, one that kept being paused was never named](new-control-flapping-host-of-two-unnamed.md)
- [One host's missing shared file ended the launch if the disk was full just then](new-control-full-disk-hides-a-missing-mount.md)
- [A leader whose folder of plans was hidden failed the job on all hosts](new-control-hidden-plans-fail-the-job.md)
- [One host with the last release took a new job from all the others](new-control-host-of-another-version.md)
- [A host whose storage stalls is dropped, and never excluded](new-control-host-with-stalled-storage-is-not-excluded.md)
- [The only host left did not take over while its trial hung](new-control-hung-trial-blocks-a-takeover.md)
- [An input that most hosts lacked for a moment ended the launch](new-control-input-hidden-for-a-moment.md)
- [Of two hosts with a failing link, the junior may be excluded, whichever end is bad](new-control-junior-of-two-is-blamed.md)
- [Several tasks that each take down their host take down all](new-control-killer-tasks-excuse-each-other.md)
- [The only member holds the job though none of its reads returns](new-control-last-member-cannot-read.md)
- [A last member failed at its first error in a save or a commit](new-control-last-member-fails-at-one-error.md)
- [A host that had joined late exited 1 from a complete job, if its log was hidden by then](new-control-late-host-with-a-wrong-mount-exits-1.md)
- [Errors of storage on the leader's host alone fail the job on all hosts](new-control-leader-with-storage-errors-fails-the-job.md)
- [A second leader whose commits hung was never replaced](new-control-leaders-whose-commits-hang.md)
- [A listing waited for ever for a host whose writes hung](new-control-listing-waits-for-a-hung-host.md)
- [A host was excluded for a reducer that it had made good alone](new-control-lone-host-blamed-later.md)
- [A long task that only one host could run failed the job](new-control-long-task-on-the-only-able-host.md)
- [A leader that lost its file server for a second ended all hosts](new-control-lost-server-is-no-trouble.md)
- [A new leader forgets how long the loading has taken](new-control-new-leader-forgets-loading.md)
- [The error of a commit that had been superseded ended the next epoch](new-control-old-commit-ends-a-later-epoch.md)
- [A host whose storage hung exited with another's old error, while the job went on](new-control-old-failure-ends-a-stalled-host.md)
- [A shared file that was missed for a moment ended the launch after it had been loaded](new-control-old-miss-ends-the-launch.md)
- [One crash of the leader counted as several](new-control-one-crash-counts-for-several-commits.md)
- [After a reducer had hung, a host whose reads hung held the job up for seven minutes](new-control-one-stall-lengthens-all-waits.md)
- [A few errors of storage failed the loading of the shared files](new-control-outage-fails-the-loading.md)
- [An outsider that could not publish waited for ever for members that had exited](new-control-outsider-waits-on-a-dead-link.md)
- [A member that was still planning an old launch could not propose an epoch](new-control-overtaken-planner-cannot-propose.md)
- [`--overwrite` exited 1 on a finished job in which nothing had changed](new-control-overwrite-fails-an-unchanged-job.md)
- [A member that had slept through a stall of all storage blamed another for it](new-control-paused-member-misses-a-stall.md)
- [Pauses or kills from outside get a sound task blamed](new-control-pauses-blame-a-sound-task.md)
- [A mount that was mended as its host checked the plan ended the launch](new-control-plan-found-late-ends-the-launch.md)
- [A burst of errors on all hosts got the planning host excluded](new-control-planner-excluded-for-errors-of-all.md)
- [A power cut under `--overwrite` could leave a marker in the old output](new-control-power-cut-leaves-a-marker.md)
- [A host that could not remove its probe failed its trial](new-control-probe-left-behind-fails-a-trial.md)
- [Passing I/O errors elsewhere kept a host whose every task fails from being excluded](new-control-recoveries-hide-a-failing-host.md)
- [Errors that were retried got a sound host excluded, and lasting ones got none named](new-control-retried-errors-get-a-host-excluded.md)
- [A task that crashed was tried for ever, under a leader with a slow link](new-control-retry-outruns-the-verdict.md)
- [The second opinion on a listing waited for a write that nobody needed](new-control-review-waits-for-a-write.md)
- [The second member was passed over before it had had its turn](new-control-second-member-gets-no-turn.md)
- [A short save made a hung reducer look alive](new-control-short-save-hides-a-hung-reducer.md)
- [A host that had the shared files was excluded for lacking them](new-control-silent-host-held-to-an-old-report.md)
- [A leader with a bad link gets a sound host excluded](new-control-slow-leader-gets-another-excluded.md)
- [A sound host is now and then excluded as slow](new-control-sound-host-is-excluded.md)
- [Sound files of a withdrawn output were made again](new-control-stale-listing-hides-sound-parts.md)
- [A stall of all hosts' writes got the most senior hosts excluded](new-control-stall-of-all-writes-excludes-seniors.md)
- [A reducer that was given up made the next stall take three times as long](new-control-stall-taken-for-harmless.md)
- [One failed look kept the state folder from being made](new-control-state-folder-never-made.md)
- [A sound host was excluded when storage was slow or failing for all](new-control-successor-waits-for-a-slow-sync.md)
- [A suspended job's tasks timed out as it woke](new-control-suspension-counts-against-the-timeout.md)
- [A task that stopped its node never ended](new-control-task-that-stops-its-node.md)
- [No job started if calls to the log hung on both of the first two hosts](new-control-two-applicants-hang.md)
- [One flipped bit in a frame's length hung the job](new-control-wrong-length-hangs-a-link.md)
- [A running host's wrong mount failed the job for all](new-control-wrong-mount-recorded-for-all.md)
- [Wrong mounts on both members ended an excluded host too](new-control-wrong-mounts-on-all-members.md)
- [A script that catches its last member's failure exits 1 if another host takes the step over](new-errors-caught-failure-is-taken-over.md)
- [A host that cannot use the state folder as it starts exits 1, though the others finish](new-errors-first-look-fails.md)
- [A host that cannot write as it starts exits 1, though the others finish](new-errors-host-fails-as-it-starts.md)
- [A leader that alone cannot use one folder fails the job on all hosts](new-errors-leader-cannot-use-one-folder.md)
- [Two listers with a wrong mount failed the job on the sound third](new-errors-listers-with-a-wrong-mount.md)
- [One member's error in the middle of a shared file ended the launch for all](new-errors-shared-file-fails-on-one-host.md)
- [A leader that met its error again as it stepped down failed the job for all](new-errors-stepping-down-twice.md)
- [Each new leader read every opening since the last phase](new-leader-reads-all-openings.md)
- [One host that spoiled its writes failed the job everywhere](one-host-spoils-writes-fails-all.md)
- [A call that NFS repeats failed the job on every host](repeated-call-fails-all-hosts.md)
- [A short outage, a passing ENOSPC or five kills at a commit failed every host](short-outage-fails-all-hosts.md)
- [One hung call stopped all saves, all deliveries, or most tasks](hung-call-hidden-by-other-work.md)
- [A host that had missed the end failed a finished campaign](cut-off-host-fails-a-finished-campaign.md)
