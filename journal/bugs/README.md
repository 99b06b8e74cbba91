# Bugs

One page for each: how it showed, its cause, the fix, its test, and what the fix cost. Most were found by ten reviews of bc4a6a6, and
carry their review's name and number. Those marked *new* came from checking the fixes, and some were caused by one. The last section has those of 0.2.0.
The open ones are also among the README's [known issues](../../README.md#known-issues), or [the limits](../../docs/limits.md) if no fix is possible.

## What the fixes cost

- **Speed,** on 32 quiet cores, in three alternating runs against bc4a6a6. `bench/genome` took 52.7 s (51.4 to 53.5) at b45064b1, against 47.7 s (45.8 to 48.9), and 7% more CPU time.
  Those runs waited longer for the machine's own cores, so some of that may be noise: with 1,000 Mb, c360a315 took 15.0 s (14.5 to 15.7) against 15.1 s. SNPs scored the same, and indels' recall fell from 0.9347 to 0.9345.
- **Storage.** `bench/gzip-cohort --patients 8 --seconds 40` moved 1.08x the input and output at cc93bea0, as at bc4a6a6. With a host killed it was 1.15x to 1.23x, against 1.13x to 1.30x.
  The script has changed between the two, so its times do not compare. Until [receipts](../receipts.md), `call` then read each lane twice, which the client's cache hid:
  at ab3fdbc5, one small run moved 1.07x, and one of `bench/large-files` was served 1.06x. Without a cache it would be about 2x.
- **The real counts.** At cc93bea0, `bench/rehearsal --only runs` finished ten million lanes in 370 s on a crowded machine, with 42 million requests where it had made 0.8 million. With 10,000 patients, its slowest tick missed the goal of 50 ms, at 80.
- **Formats.** State folders, indexes and `evidence/` from before are refused. Run `logstep index` again. Hosts of earlier versions cannot join a job.
- **Planning and listing** read two or three times as much, since hosts vote on them. Listing ten million pairs of files [took about 240 million requests](storage-16-swapped-inputs-unnoticed.md) on three hosts.
- **Mounts.** One host whose mounts show more inputs than the others' stops the job, and the output may wait 30 s for it.
- **Resumes** of `stream` and Python compare more, and so refuse some harmless changes, with a way out.
- **`--overwrite`** runs a finished job of the user's own code again. After a `kill -9` it first waits for twice `--suspect-after`.
- **The state folder** must be new or empty, and is private. Each host keeps a folder of links in its own `/tmp` while it runs.
- **`stream`** refuses a few rare constructs of bash, and says what to write instead. Each command takes 5% longer, and at least 10 ms: 300 tiny tasks took 7.5 s on crowded cores, and had taken 3.9 s.

## The state folder and the output

- known 3: [An error makes `--overwrite` discard a finished job](known-03-error-discards-finished-job.md).
- known 11: [Damage after a byte's last reading is published](known-11-damage-after-the-last-reading.md)
- large-outputs 1: [Damage that the file system reports as an error blocked the job for good](large-outputs-01-unreadable-file-blocks-job.md)
- large-outputs 2: [Assembling the output started from nothing after each failure](large-outputs-02-assembly-restarts-from-zero.md)
- large-outputs 3: [After the seal, a failure left the last check to hosts that kept no progress](large-outputs-03-last-check-restarts-from-zero.md).
- large-outputs 4: [`status` said "stopped" while a new launch made the last check](large-outputs-04-status-stopped-while-publishing.md).
- large-outputs 5: [A file that stays locked after a stall of storage holds up its node's commands](large-outputs-05-locked-file-holds-up-commands.md)
- mounts 11: [A host whose log was hidden exited instead of being excluded](mounts-11-hidden-log-ends-a-host.md).
- mounts 11: [A sealed folder that is deleted loses the job](mounts-11-sealed-folder-deleted.md)
- new: [The rounds of a join met damaged sections one by one](new-output-damaged-sections-met-one-by-one.md).
- new: [If the leader dies in the last check, every host makes that check at once](new-output-every-host-publishes.md).
- new: [Files that were joined from discarded work took up space until the next assembly](new-output-joined-files-outlive-overwrite.md).
- new: [A leader that alone could not read a sealed file failed the job](new-output-leader-cannot-read-its-seal.md).
- new: [No output can be replaced on a mount that forbids `chmod` or ACLs](new-output-mount-forbids-chmod.md).
- new: [The thread that starts commands lost signals, and had its children killed](new-output-starter-loses-signals-and-kills-children.md).
- new: [The estimate for `ulimit -u` left out the threads that wait for commands](new-output-waiting-threads-not-counted.md).
- new: [A client's cache could hide a moved output or an edited lane](new-state-cache-hides-a-change.md).
- new: [A locked file that the job did not need kept a bad block from being repaired](new-state-census-waits-for-a-locked-file.md).
- new: [A rerun deletes in a folder that is no longer the job's](new-state-clean-up-in-a-foreign-folder.md).
- new: [The last clean-up deleted a user's copies of the report](new-state-copies-of-the-report-deleted.md).
- new: [`--overwrite` in a copy of a sealed project published the original's output](new-state-copy-publishes-the-original.md).
- new: [Under `--overwrite`, a passing error makes a finished job look changed](new-state-error-taken-for-change.md).
- new: [Some errors of storage still passed for answers, and `demo` deleted calls that were not its own](new-state-errors-taken-for-answers.md).
- new: [An excluded host exited 1 while the others published the output](new-state-excluded-host-fails-at-the-seal.md).
- new: [The way out for one harmless edit hid all later ones](new-state-excuse-hides-later-edits.md).
- new: [One failed look at a folder ended an `--overwrite`](new-state-failed-look-taken-for-a-file.md).
- new: [The way out of a finished job's refusal worked only for the first host](new-state-first-host-deletes-the-excuse.md).
- new: [Work was saved in a folder that another account had put in the job's place](new-state-folder-swapped.md). **Open.**
- new: [A full disk under stderr failed the job](new-state-full-disk-under-stderr.md).
- new: [A launch wrote its epoch into a gap in the log](new-state-gap-in-log-is-filled.md).
- new: [On GlusterFS, a file that had just been given its name was taken for a damaged one](new-state-glusterfs-stub-taken-for-damage.md).
- new: [Another account could have `logstep index` overwrite the owner's files](new-state-index-follows-a-planted-link.md).
- new: [`--overwrite` deleted inputs that lay in the old output](new-state-inputs-deleted-with-the-old-output.md).
- new: [Kills leave drafts and probes in a finished state folder](new-state-kills-leave-drafts-and-probes.md).
- new: [The last host to plan ends the others with its own wrong mount](new-state-last-planner-blames-its-mount.md).
- new: [The clean-up of a finished job failed the run that overwrote it](new-state-late-clean-up-fails-overwrite.md).
- new: [A log that was spliced from two histories was believed](new-state-log-of-two-histories.md).
- new: [A damaged record of tasks that were done again hides an edit](new-state-lost-record-hides-redone-tasks.md).
- new: [A missing record kept a launch on several hosts from ending](new-state-missing-record-hangs-a-cluster.md).
- new: [A state folder that was moved between the seal and the rename had the mounts blamed](new-state-moved-after-its-seal.md).
- new: [`status` called a moved Python project failed](new-state-moved-project-shows-as-failed.md).
- new: [A disk that is full as the job ends leaves it without `report.json`](new-state-no-report-on-a-full-disk.md).
- new: [A host with an old copy of the output's file system published there](new-state-old-copy-of-the-hidden-folder.md)
- new: [Before Linux 5.8, work was saved in a private folder of the same file system](new-state-old-kernel-confuses-mounts.md).
- new: [`chmod g+rx` on the state folder lets the group write in it](new-state-opened-folder-is-writable.md).
- new: [A new output had the group and ACL of the folder around `--state`](new-state-output-takes-access-from-the-state.md).
- new: [A clean-up that is paused deletes the next job's work](new-state-paused-clean-up.md).
- new: [`--overwrite` discards the work of a job that is paused on another machine](new-state-paused-job-overwritten.md).
- new: [A paused `--overwrite` deleted another job's output](new-state-paused-run-buries-another-output.md).
- new: [A power cut can hide an output that has been seen](new-state-power-cut-hides-the-output.md)
- new: [A job failed, or could never be finished, once a purge had taken a marker](new-state-purged-marker-blocks-the-output.md)
- new: [Two errors gave a remedy that did not work](new-state-remedies-that-fail.md).
- new: [One mishap was taken for storage that keeps damaging files](new-state-repairs-are-given-up.md).
- new: [The report of an overwritten run stayed while the new one ran](new-state-report-outlives-its-run.md).
- new: [After a restore, `--overwrite` failed in every launch, and gave no way out](new-state-restored-output-blocks-overwrite.md).
- new: [A job that was killed just before its rename published the answer of an old table](new-state-sealed-job-ignores-an-edit.md).
- new: [An excuse that was spent on another job hides the same change from that one](new-state-spent-excuse-hides-a-change.md).
- new: [Another account's empty folder cost a job all its work](new-state-stranger-takes-the-outputs-name.md).
- new: [Folders are known across mounts by inode and change time alone](new-state-twin-folders-taken-for-one.md).
- new: [One unreadable lane failed its sample's listing, even with `--keep-going`](new-state-unreadable-lane-fails-listing.md).
- new: [A leader that wakes as the job ends may leave a manifest](new-state-woken-leader-leaves-a-manifest.md).
- new: [A wrong mount misled `--overwrite` as it watched the last run](new-state-wrong-mount-during-the-wait.md).
- new: [A planner with a wrong mount ends a sound host that is paused](new-state-wrong-mount-ends-a-paused-host.md).
- new: [A wrong mount on the leader failed `--overwrite` on every host](new-state-wrong-mount-fails-the-replacement.md).
- storage 1: [The old output passes for the new one, which is deleted](storage-01-old-output-taken-for-new.md).
- storage 2: [An output inside the state folder is deleted](storage-02-output-inside-state.md).
- storage 3: [`--overwrite` discards the work of a job that runs on another machine](storage-03-running-job-overwritten.md).
- storage 4: [`--overwrite` deletes inputs that lie in the output](storage-04-overwrite-deletes-input.md).
- storage 5: [`--overwrite` deletes an archive behind a link](storage-05-overwrite-follows-link.md).
- storage 6: [A job that outlives its state folder commits into the next job's log](storage-06-old-job-writes-into-new-state.md).
- storage 7: [A host joined a launch of other inputs, and exited 0](storage-07-joiner-ignores-its-inputs.md).
- storage 8: [A sync that fails with EROFS counts as a success](storage-08-fsync-erofs-ignored.md).
- storage 9: [One failed look at a script made `--overwrite` discard all saved work](storage-09-unseen-script-discards-work.md).
- storage 10: [A refused first start later deletes the whole state folder](storage-10-late-host-deletes-state.md).
- storage 11: [`--serial --overwrite` deletes both outputs](storage-11-serial-overwrite-loses-both.md).
- storage 12: [A gap in the log is filled in, and the job hangs](storage-12-missing-log-record-hangs.md).
- storage 13: [`--overwrite` takes away files that the user keeps in the output](storage-13-overwrite-takes-users-file.md).
- storage 14: [A user's folder is accepted as `--state`, and their `scratch/` is deleted](storage-14-users-folder-as-state.md).
- storage 15: [An old grave blocks `--overwrite` for good](storage-15-stale-grave-blocks-overwrite.md).
- storage 16: [Inputs of one size and date could change places unnoticed](storage-16-swapped-inputs-unnoticed.md)
- storage 17: [Folders that the job makes above its output are not synced](storage-17-output-parents-not-synced.md).

## Launching, planning and mounts

- known 7: [Under srun or mpirun, one host that did not start failed the launch](known-07-one-host-does-not-start.md).
- mounts 1: [The output was published in one host's private folder](mounts-01-output-on-a-private-mount.md).
- mounts 2: [`call` lost the lanes that one host could not see](mounts-02-listing-misses-a-mount.md).
- mounts 3: [`stream` lost the files that the planning host could not see](mounts-03-plan-misses-a-mount.md).
- mounts 4: [Commands missed their shared files while a mount was gone](mounts-04-shared-files-lost-with-the-mount.md).
- mounts 7: [One or two hosts with a wrong view ended the launch for all](mounts-07-few-bad-hosts-end-the-launch.md).
- mounts 9: [A host without the state's mount ran a job of its own](mounts-09-private-state-runs-its-own-job.md).
- new: [Inputs were left out if most of the hosts that were asked lacked their mount](new-launch-all-who-are-asked-lack-a-mount.md). **Open.**
- new: [`campaign.sbatch` was not requeued if its own host crashed](new-launch-batch-host-crash.md).
- new: [`campaign.sbatch` fails if one host has, though the others finish](new-launch-batch-job-fails-for-one-host.md).
- new: [`campaign.sbatch` exited 0 with the earlier command's output](new-launch-batch-script-takes-an-earlier-seal.md).
- new: [The census never had a count from the leader's own host](new-launch-census-cannot-ask-the-leader.md).
- new: [A changed command took over a job that ran on another machine](new-launch-changed-command-takes-over.md).
- new: [Files that come and go in an input folder pass for a difference of mounts](new-launch-changing-folder-makes-a-dispute.md).
- new: [A host exited 0 on the word of others, though it could see that the job was another](new-launch-complete-on-hearsay.md).
- new: [A count of the inputs ended at the first thing that planning would refuse](new-launch-count-stops-at-a-refusal.md).
- new: [A count walked every path through folders that link to each other](new-launch-count-walks-every-loop.md).
- new: [A launch that stopped because the hosts saw different files was forgotten](new-launch-dispute-forgotten.md).
- new: [A rerun took the refusal of the run before it](new-launch-earlier-refusal-serves-a-rerun.md).
- new: [An excluded host that came late exited 0 though a lane had changed](new-launch-excluded-host-skips-the-lanes.md).
- new: [The census left out the leader's table of mounts in a tie](new-launch-first-table-is-not-counted-in-a-tie.md).
- new: [A planner whose first writes hung held up the launch for good](new-launch-first-writes-hang.md).
- new: [The guard of a killed host deleted whatever was in a folder of the right name](new-launch-guard-deletes-a-planted-folder.md).
- new: [`stream` could not wait for bash if its parent ignored `SIGCHLD`](new-launch-ignored-sigchld.md).
- new: [In the shell of `srun -n 2 --pty bash`, a command waited five minutes and failed](new-launch-interactive-srun-shell.md).
- new: [The last member's own fault ended the launch for hosts that were outside it](new-launch-last-member-fails-for-all.md).
- new: [A late host exited 1 from a complete job, if it could not read the plans just then](new-launch-late-host-fails-at-the-end.md).
- new: [Each host writes a folder of links in its own `/tmp`](new-launch-links-in-tmp.md)
- new: [A host that missed its mount for a second is never heard](new-launch-mended-host-is-never-heard.md).
- new: [A host checked a finished job's inputs again, while another was doing so](new-launch-needless-third-opinion.md).
- new: [A host that saw a copy of the state folder resumed the job there](new-launch-on-a-copy-of-the-state.md)
- new: [One slow host with mounts of its own held up every listing](new-launch-one-host-sets-the-pace-of-listing.md).
- new: [One host's wrong mount ended the launch for hosts that were paused or held up](new-launch-one-wrong-mount-ends-paused-hosts.md).
- new: [The output was made just as the host that it had waited for was let in](new-launch-output-outruns-the-joiner.md).
- new: [The only host with a mount was outvoted, unless it found a larger number of files](new-launch-outvoted-by-count.md).
- new: [A passing error of storage made all hosts refuse `--overwrite`](new-launch-passing-error-blocks-overwrite.md).
- new: [A planner that had been cut off waited long after the job was complete](new-launch-planner-outwaits-the-job.md).
- new: [A rerun blamed the mounts for a log whose first records were purged](new-launch-purged-log-blames-mounts.md).
- new: [A lone survivor was refused, where clients make up their own inode numbers](new-launch-remount-taken-for-a-copy.md).
- new: [A finished job was taken to be up to date, if the host that checked it could not see the change](new-launch-rerun-passed-by-a-blind-host.md).
- new: [A host that lacks some inputs of a finished job exits 1, though the others exit 0](new-launch-rerun-refused-on-one-host.md)
- new: [One host of two whose writes hang held up the listing](new-launch-second-lister-cannot-write.md).
- new: [An input that was also shared failed the rerun of a finished job](new-launch-shared-input-fails-a-rerun.md).
- new: [A host with new mounts passed for heard if a listing was slow](new-launch-slow-listing-hides-new-mounts.md).
- new: [More ways in which the only host with a mount is not heard](new-launch-sound-host-is-not-heard.md).
- new: [A host takes the pass of a rerun that it had no part in](new-launch-stale-pass.md).
- new: [Another account can stop a minority of the hosts as they start](new-launch-stranger-stops-a-minority.md)
- new: [A task that is killed as it starts keeps its host's other tasks waiting](new-launch-task-killed-at-its-start.md).
- new: [The trial of a host that lacked inputs did not tell whether it was mended](new-launch-trial-ignores-lanes.md).
- new: [`--overwrite` gave the earlier output, if a launcher's hosts had one name and one had been lost](new-launcher-hosts-of-one-name-seem-absent.md).
- new: [A late host's call wiped out the list of the hosts that had met](new-launcher-late-host-replaces-list.md).
- new: [A task that waited for its host's first could not be stopped](new-launcher-waiting-task-ignores-stop.md).
- new: [A `touch` between two hosts' listings stops the launch](new-launch-touch-between-two-listings.md)

## The control plane

- control 1: [Nobody timed out the host that must propose the next epoch](control-01-proposer-that-hangs.md).
- control 2: [A host that is cut off from storage blocks every epoch while the server is busy](control-02-cut-host-on-busy-server.md).
- control 3: [A commit that takes over 20 s is redone for ever, and every leader is excluded](control-03-slow-commit-livelock.md).
- control 4: [A write or read that hangs during a shuffle is never blamed on its host](control-04-shuffle-write-hangs.md).
- control 5: [Hosts are drained for good after a failure that has passed](control-05-drained-for-ever.md).
- control 6: [Old failures of tasks that have since succeeded fail the job](control-06-stale-failures-fail-job.md).
- control 7: [A reducer that takes down its host takes down every host](control-07-reducer-takes-every-host.md).
- control 8: [One host with hung tasks stops the whole map while storage is slow](control-08-hung-host-takes-window.md).
- control 9: [Hosts that keep being dropped are never excluded, and keep a wave from ending](control-09-flapping-hosts.md).
- control 10: [A leader that hangs while it reads the log is never replaced](control-10-leader-hangs-reading-the-log.md).
- control 11: [Exit status 75 with nothing saved, if the leader's node dies as the job is stopped](control-11-stop-without-saving.md).
- control 12: [`--keep-going` with many bad tasks takes the leader past its memory](control-12-keep-going-memory.md).
- control 12: [Combiners, old large pairs and many threads passed the memory limit](control-12-large-pairs-and-threads-pass-memory.md).
- control 13: [Hosts that are lost for other reasons get a sound task blamed](control-13-restarts-blame-sound-task.md).
- control 14: [With over 16 hosts, a stall of all of them is blamed on some](control-14-stall-of-all-blamed-on-some.md).
- control 15: [A program that its user could not read hung, and ignored SIGTERM](control-15-execute-only-program.md).
- control 16: [Many crashed reducers make each tick quadratic](control-16-crashed-reducers-slow-leader.md).
- flaky 1: [A slow host of two is never excluded](flaky-01-slow-host-of-two-stays.md).
- flaky 2: [A slow write that is the only one in its save is held against itself](flaky-02-lone-slow-write-never-judged.md).
- flaky 3: [A task that runs a while before it takes down its host takes down every host](flaky-03-slow-killer-task-takes-every-host.md).
- flaky 4: [A task that crashes its node costs more than ten epochs](flaky-04-crashing-task-costs-many-epochs.md).
- flaky 6: [A lock on the heartbeat file holds up the next epoch, a rerun and `status`](flaky-06-locked-heartbeat-holds-up-everyone.md).
- flaky 7: [The harness held up its own tests for seconds](flaky-07-harness-holds-up-its-tests.md).
- flaky 8: [Tests raced the jobs that they watched](flaky-08-tests-that-race-their-jobs.md).
- flaky 9: [One test's mount changed what another test's hosts did](flaky-09-tests-share-a-table-of-mounts.md).
- known 9: [A crash of the leader that is bound to recur is repeated nine times for each node](known-09-leader-crash-loop.md).
- new: [Further attempts at a hung task went to the host on which it hung](new-control-attempts-go-back-to-a-hung-host.md).
- new: [A bad task is named late, or never, if it hangs on one of only three hosts](new-control-bad-task-beside-a-hung-host.md).
- new: [A host that cannot see the input was let back in after ten seconds](new-control-blind-host-passes-write-trial.md).
- new: [A cached listing had a sound output withdrawn](new-control-early-listing-withdraws-the-output.md).
- new: [A job that was stopped as it began hung for ever on one call to the log](new-control-early-stop-hangs.md).
- new: [A host that had been paused took the end of a new launch for that of the old](new-control-end-told-without-its-epoch.md).
- new: [One host's errors in writing failed the job, if storage was slow](new-control-errors-outrun-the-mount-check.md).
- new: [A job waited for ever once a task had hung on each of its threads](new-control-every-thread-hangs.md).
- new: [One host's failed write lost all hosts' unsaved work at a stop](new-control-failed-save-spoils-a-stop.md).
- new: [No job started if one call of the first host to the log never returned](new-control-first-applicant-hangs-in-one-call.md).
- new: [Nobody launched the job while the first host could not read the log](new-control-first-host-cannot-read-the-log.md).
- new: [A first host that cannot write the log keeps the job from being launched](new-control-first-host-cannot-write-the-log.md).
- new: [`--overwrite` was refused on a host whose log is hidden in the course of its first look](new-control-first-look-cut-short.md).
- new: [One host whose writes failed half of the time failed the job for all](new-control-flaky-writes-fail-the-job.md).
- new: [Of two hosts, one that kept being paused was never named](new-control-flapping-host-of-two-unnamed.md).
- new: [Rare false failures, exclusions and long waits in fresh seeds of the simulator](new-control-found-by-fresh-seeds.md). **Open.**
- new: [One host's missing shared file ended the launch if the disk was full just then](new-control-full-disk-hides-a-missing-mount.md).
- new: [A leader whose folder of plans was hidden failed the job on all hosts](new-control-hidden-plans-fail-the-job.md).
- new: [One host with the last release took a new job from all the others](new-control-host-of-another-version.md).
- new: [A host whose storage stalls is dropped, and never excluded](new-control-host-with-stalled-storage-is-not-excluded.md).
- new: [The only host left did not take over while its trial hung](new-control-hung-trial-blocks-a-takeover.md).
- new: [Hosts that had been left behind exited 1 beside a complete job](new-control-failed-commit-beside-a-complete-job.md).
- new: [An input that most hosts lacked for a moment ended the launch](new-control-input-hidden-for-a-moment.md).
- new: [Of two hosts with a failing link, the junior may be excluded, whichever end is bad](new-control-junior-of-two-is-blamed.md).
- new: [Several tasks that each take down their host take down all](new-control-killer-tasks-excuse-each-other.md).
- new: [The only member holds the job though none of its reads returns](new-control-last-member-cannot-read.md).
- new: [A last member failed at its first error in a save or a commit](new-control-last-member-fails-at-one-error.md).
- new: [A host that had joined late exited 1 from a complete job, if its log was hidden by then](new-control-late-host-with-a-wrong-mount-exits-1.md).
- new: [Errors of storage on the leader's host alone fail the job on all hosts](new-control-leader-with-storage-errors-fails-the-job.md).
- new: [A second leader whose commits hung was never replaced](new-control-leaders-whose-commits-hang.md).
- new: [A listing waited for ever for a host whose writes hung](new-control-listing-waits-for-a-hung-host.md).
- new: [A host was excluded for a reducer that it had made good alone](new-control-lone-host-blamed-later.md).
- new: [A long task that only one host could run failed the job](new-control-long-task-on-the-only-able-host.md).
- new: [A leader that lost its file server for a second ended all hosts](new-control-lost-server-is-no-trouble.md).
- new: [A new leader forgets how long the loading has taken](new-control-new-leader-forgets-loading.md).
- new: [The error of a commit that had been superseded ended the next epoch](new-control-old-commit-ends-a-later-epoch.md).
- new: [A host whose storage hung exited with another's old error, while the job went on](new-control-old-failure-ends-a-stalled-host.md).
- new: [A shared file that was missed for a moment ended the launch after it had been loaded](new-control-old-miss-ends-the-launch.md).
- new: [One crash of the leader counted as several](new-control-one-crash-counts-for-several-commits.md).
- new: [After a reducer had hung, a host whose reads hung held the job up for seven minutes](new-control-one-stall-lengthens-all-waits.md).
- new: [A few errors of storage failed the loading of the shared files](new-control-outage-fails-the-loading.md).
- new: [An outsider that could not publish waited for ever for members that had exited](new-control-outsider-waits-on-a-dead-link.md).
- new: [A member that was still planning an old launch could not propose an epoch](new-control-overtaken-planner-cannot-propose.md).
- new: [`--overwrite` exited 1 on a finished job in which nothing had changed](new-control-overwrite-fails-an-unchanged-job.md).
- new: [A member that had slept through a stall of all storage blamed another for it](new-control-paused-member-misses-a-stall.md).
- new: [Pauses or kills from outside get a sound task blamed](new-control-pauses-blame-a-sound-task.md)
- new: [A mount that was mended as its host checked the plan ended the launch](new-control-plan-found-late-ends-the-launch.md).
- new: [A burst of errors on all hosts got the planning host excluded](new-control-planner-excluded-for-errors-of-all.md).
- new: [A power cut under `--overwrite` could leave a marker in the old output](new-control-power-cut-leaves-a-marker.md).
- new: [A host that could not remove its probe failed its trial](new-control-probe-left-behind-fails-a-trial.md).
- new: [Passing I/O errors elsewhere kept a host whose every task fails from being excluded](new-control-recoveries-hide-a-failing-host.md).
- new: [Errors that were retried got a sound host excluded, and lasting ones got none named](new-control-retried-errors-get-a-host-excluded.md).
- new: [A task that crashed was tried for ever, under a leader with a slow link](new-control-retry-outruns-the-verdict.md).
- new: [The second opinion on a listing waited for a write that nobody needed](new-control-review-waits-for-a-write.md).
- new: [The second member was passed over before it had had its turn](new-control-second-member-gets-no-turn.md).
- new: [A short save made a hung reducer look alive](new-control-short-save-hides-a-hung-reducer.md).
- new: [A host that had the shared files was excluded for lacking them](new-control-silent-host-held-to-an-old-report.md).
- new: [A leader with a bad link gets a sound host excluded](new-control-slow-leader-gets-another-excluded.md).
- new: [A sound host is now and then excluded as slow](new-control-sound-host-is-excluded.md)
- new: [Sound files of a withdrawn output were made again](new-control-stale-listing-hides-sound-parts.md).
- new: [A stall of all hosts' writes got the most senior hosts excluded](new-control-stall-of-all-writes-excludes-seniors.md).
- new: [A reducer that was given up made the next stall take three times as long](new-control-stall-taken-for-harmless.md).
- new: [One failed look kept the state folder from being made](new-control-state-folder-never-made.md).
- new: [A sound host was excluded when storage was slow or failing for all](new-control-successor-waits-for-a-slow-sync.md).
- new: [A suspended job's tasks timed out as it woke](new-control-suspension-counts-against-the-timeout.md).
- new: [A task that stopped its node never ended](new-control-task-that-stops-its-node.md).
- new: [No job started if calls to the log hung on both of the first two hosts](new-control-two-applicants-hang.md).
- new: [One flipped bit in a frame's length hung the job](new-control-wrong-length-hangs-a-link.md).
- new: [A running host's wrong mount failed the job for all](new-control-wrong-mount-recorded-for-all.md).
- new: [Wrong mounts on both members ended an excluded host too](new-control-wrong-mounts-on-all-members.md).
- new: [A script that catches its last member's failure exits 1 if another host takes the step over](new-errors-caught-failure-is-taken-over.md)
- new: [A host that cannot use the state folder as it starts exits 1, though the others finish](new-errors-first-look-fails.md)
- new: [A host that cannot write as it starts exits 1, though the others finish](new-errors-host-fails-as-it-starts.md).
- new: [A leader that alone cannot use one folder fails the job on all hosts](new-errors-leader-cannot-use-one-folder.md).
- new: [Two listers with a wrong mount failed the job on the sound third](new-errors-listers-with-a-wrong-mount.md).
- new: [One member's error in the middle of a shared file ended the launch for all](new-errors-shared-file-fails-on-one-host.md).
- new: [A leader that met its error again as it stepped down failed the job for all](new-errors-stepping-down-twice.md).

## `call`

- calls 1: [`--reuse` ignored new and changed reads](calls-01-reuse-ignores-new-reads.md).
- calls 2: [Slices of a damaged gzip file stayed saved after it was restored](calls-02-repaired-gzip-keeps-damage.md).
- calls 3: [A shallow pile beside a deep one lost its reads](calls-03-thinning-starves-neighbour.md).
- calls 4: [Slips in a sheet or a BED file dropped rows in silence](calls-04-sheet-and-bed-lose-rows.md).
- calls 5: [One long read made a sample's CRAM unreadable](calls-05-cram-unreadable-after-long-span.md).
- calls 6: [The aligner could loop for ever](calls-06-aligner-endless-loop.md).
- calls 7: [With two `--reuse`, stale evidence beat newer evidence](calls-07-reuse-first-output-wins.md).
- calls 8: [`--reuse --cram` kept the old read groups when lanes swapped names](calls-08-reuse-swapped-lanes.md).
- calls 9: [A finished job's command failed once the reused output was deleted](calls-09-rerun-after-old-output-deleted.md).
- calls 10: [Many contigs broke `--memory`](calls-10-many-contigs-memory.md).
- calls 11: [A BAM with two primary records for a mate is not always refused](calls-11-bam-mate-twice.md).
- calls 12: [An indel beside another gap was not left-aligned](calls-12-indel-not-left-aligned.md).
- large-inputs 1: [From 150x, false heterozygotes of a missing paralogue passed](large-inputs-01-no-mask-in-deep-samples.md).
- large-inputs 2: [A resume dropped the lanes of a folder that had vanished](large-inputs-02-resume-drops-vanished-lanes.md).
- large-inputs 3: [From 250x, homozygous long duplications were called heterozygous](large-inputs-03-deep-duplications-heterozygous.md).
- large-inputs 4: [One failed look at the list of ALT contigs lost their calls](large-inputs-04-alt-list-missed.md).
- large-inputs 5: [Under `--cram`, one row cost every sample's saved work](large-inputs-05-cram-row-costs-every-sample.md).
- large-inputs 6: [A lost listing and a repaired file stopped the job for good](large-inputs-06-lost-listing-blocks-overwrite.md).
- large-inputs 7: [Patterns paired the wrong files if an R1 and an R2 were both missing](large-inputs-07-patterns-pair-wrong-files.md).
- large-inputs 8: [`logstep index` passed an edited reference, and a truncated one](large-inputs-08-reference-edit-unnoticed.md).
- new: [An insertion is lost if both mates of an amplicon are clipped at it](new-call-amplicon-insertion-lost.md)
- new: [Merged mates put an amplicon's alleles on different strands](new-call-amplicon-strands-made-up.md).
- new: [A CRAM file forgets the libraries of the BAM file that it was made from](new-call-cram-forgets-libraries.md).
- new: [`--cram` took about 7 MiB a thread outside `--memory`](new-call-cram-memory-of-each-thread.md)
- new: [A sheet was not read as meant: a link that leads nowhere, and a row behind `#`](new-call-dead-link-and-comment-in-a-sheet.md).
- new: [A deep haploid genotype with mixed reads was decided by the prior](new-call-deep-haploid-genotype-by-prior.md).
- new: [At 300x, true homozygotes were filtered as `StrandBias`](new-call-deep-homozygotes-fail-strand-bias.md).
- new: [A duplication beside a long deletion was called as a cluster of false variants](new-call-duplication-beside-deletion.md).
- new: [A deep duplication was called at twice its length, or not at all](new-call-duplication-called-twice.md).
- new: [A file that is listed twice by way of a link may pass unnoticed](new-call-file-listed-twice-through-link.md).
- new: [A repeat that had grown by about 30 bases was called too short](new-call-grown-repeat-wrong-length.md).
- new: [The rules against strays lost true heterozygotes](new-call-grown-repeats-lost-in-deep-piles.md).
- new: [A homozygous duplication with a SNP in one copy is called at twice its length](new-call-homozygous-duplication-doubled.md).
- new: [A hot spot with stray reads has its true homozygotes masked](new-call-hot-spot-with-strays-masked.md)
- new: [An indel at the mitochondrion's origin was missed, or spelt as SNPs](new-call-indel-at-the-origin.md).
- new: [Joined CRAM files that store no read names are refused](new-call-joined-cram-without-names.md).
- new: [A long deletion's share of `AD` is too low, and a heteroplasmic one may be lost](new-call-long-deletion-share-too-low.md).
- new: [Repeats of long units that had grown were lost, or got a wrong length](new-call-long-units-miscounted.md)
- new: [A region with many copies that the reference lacks was not masked](new-call-many-copies-not-masked.md).
- new: [The fixes for amplicons gave false calls](new-call-mates-merged-wrongly.md).
- new: [A mitochondrial SNP under the commoner molecule's deletion has no record](new-call-minor-allele-under-a-deletion.md).
- new: [An edit of one sample in the sheet cost the saved work of all](new-call-one-sample-costs-the-campaign.md).
- new: [A sample that was reused under a new name is not recognised after a move](new-call-renamed-reuse-after-a-move.md).
- new: [`--overwrite` stops at a damaged file of the old output](new-call-overwrite-stops-at-a-damaged-file.md).
- new: [At 300x, one slipped read could hide a true SNP](new-call-one-slipped-read-hides-a-snp.md).
- new: [With an unmasked Y, a variant near the pseudo-autosomal boundary is called on Y too](new-call-par-edge-called-twice.md).
- new: [Some reads that overhung the reference's first base were not mapped](new-call-reads-lost-at-the-first-base.md).
- new: [Under `--reuse`, a new row hides that a pattern has lost files](new-call-reuse-added-row-hides-lost-files.md).
- new: [Evidence that was reused under another spelling forgets its first one](new-call-reuse-forgets-a-spelling.md).
- new: [Under `--reuse`, a new file can pass for a lost one of its name, size and date](new-call-reuse-takes-a-twin-for-a-lost-file.md).
- new: [A site had no record if two alleles explained its reads about as well](new-call-rival-alleles-hide-a-site.md).
- new: [True heterozygotes were taken for strays, because their reads counted for no allele](new-call-shares-of-clear-reads.md).
- new: [A SNP within a long duplication may be lost](new-call-snp-within-a-long-duplication.md).
- new: [In short repeats, a few strays made a deep homozygote heterozygous](new-call-strays-in-short-repeats.md).
- new: [Reads from elsewhere make false heterozygotes more surely at 300x than at 30x](new-call-strays-pass-at-300x.md)
- new: [Two further copies of a stretch are called as one](new-call-triplication-called-as-duplication.md)
- new: [`--keep-duplicates` counts a lane twice if it comes again in another order](new-call-twin-lanes-in-another-order.md).
- new: [Every human sample has a deletion of the `N` at chrM:3107](new-call-unknown-base-deleted.md).
- new: [One badly overrated quality made heterozygotes homozygous](new-call-usual-quality-of-a-bad-bin.md).

## Security

- security 1: [A state folder that another account has made is used](security-01-foreign-state-folder.md).
- security 1: [A script unpickled steps that another account had left, and opened up a private output](security-01-python-foreign-state-folder.md).
- security 2: [The clean-up follows links that a member of the group has planted](security-02-cleanup-follows-links.md).
- security 3: [Every Python job deleted whatever a planted `checksums.tsv` named](security-03-planted-grave-deletes-any-file.md).
- security 4: [Nodes took any process for their Python worker](security-04-stranger-takes-worker-socket.md).
- security 5: [A CRAM overflowed the heap, and a small BAM took a gigabyte](security-05-cram-overflows-heap.md).
- security 6: [Between hosts that share an address, a stranger could forge messages](security-06-link-forged-at-one-address.md).
- security 7: [An output that its owner has closed becomes readable by all](security-07-private-output-opened.md).
- security 8: [A stranger who took a dead node's port ended its whole host](security-08-node-port-taken.md).
- security 10: [Silent connections used up a low limit on open files](security-10-silent-connections-use-up-files.md).
- security 11: [Another account could keep a host's tasks from meeting](security-11-local-socket-taken.md).
- security 13: [`verify` never returned if a named pipe stood in a file's place](security-13-verify-hangs-on-pipe.md).
- security 14: [An index or evidence whose checksums were forged crashed the job](security-14-forged-checksums.md)
- security 15: [A file's name could command the user's terminal](security-15-terminal-escapes.md).

## `stream` and Python

- new: [A `chmod` of a large file that a task has read takes `--trust-dates`](new-stream-large-file-in-doubt.md). **Open.**
- jobs 1: [Tasks that each had a job of their own exited with 0, and no output](jobs-01-ranks-exit-0-without-output.md).
- jobs 2: [A program that is killed to the left of `&&` loses its lines](jobs-02-failure-before-and.md).
- jobs 3: [A resume can mix two versions of what only other code reads](jobs-03-python-resume-misses-unseen-inputs.md).
- jobs 3: [Python reruns gave the old answer after an edit](jobs-03-python-stale-reruns.md).
- jobs 4: [An edit to a script left the old output in place](jobs-04-stale-scripts.md).
- jobs 5: [With no fault, a second attempt truncated a Python task's file](jobs-05-second-attempt-truncates-file.md).
- jobs 5: [A second attempt could spoil a file that a `stream` mapper writes](jobs-05-stream-second-attempt-spoils-file.md)
- jobs 6: [Rewriting a command changed its answer](jobs-06-rewriting-changes-the-answer.md).
- jobs 8: [`overwrite=True` deleted another job's output](jobs-08-python-replaces-foreign-output.md).
- jobs 9: [`--overwrite` dropped the files of a list that was a pipe](jobs-09-list-read-twice.md).
- jobs 10: [An unchanged script was refused, and a mended input cost the whole step](jobs-10-python-refuses-to-resume.md).
- jobs 11: [`logstep.read` gave copies of the script's classes](jobs-11-read-copies-classes.md).
- jobs 12: [Python workers differed from each other, unnoticed](jobs-12-workers-differ-unnoticed.md).
- jobs 13: [A damaged step became the output](jobs-13-python-publishes-damaged-step.md).
- jobs 14: [The batch script believed an old state, or requeued for ever](jobs-14-batch-script.md).
- jobs 15: [A compressed file that was cut to nothing passed for an empty input](jobs-15-empty-gzip.md).
- jobs 16: [The word count in `stream --help` was not its pipeline's](jobs-16-help-example.md).
- jobs 17: [Two files with no newline changed places unnoticed](jobs-17-swapped-files.md).
- jobs 18: [A program in the background held its task for as long as it lived](jobs-18-daemon-holds-the-task.md).
- jobs 19: [A thread that closed a file near the fork killed every worker](jobs-19-thread-closes-file.md).
- jobs 20: [A lock that a thread held at the fork stayed held in every worker](jobs-20-lock-held-at-fork.md).
- jobs 21: [A value with a field `nbytes` failed its task](jobs-21-value-named-nbytes.md).
- jobs 22: [A function's fork answered in its worker's place](jobs-22-fork-in-function.md).
- jobs 23: [The restart at `import logstep` found stdin empty](jobs-23-restart-repeats-effects.md).
- jobs 24: [`sys.exit(0)` in the `with` block gave status 0 and no output](jobs-24-exit-0-without-output.md).
- jobs 25: [A big-endian array came back little-endian](jobs-25-byte-order.md).
- jobs 26: [A buffer that was filled again gave its last value for every pair](jobs-26-value-changed-after-yield.md).
- jobs 27: [Slurm hosts that share a machine made one vote](jobs-27-hosts-of-one-name.md).
- new: [Every job failed once the script had imported a module of cffi's](new-python-cffi-module-fails-every-job.md).
- new: [A Python resume missed a command's files in other folders, and refused a folder that a task had removed](new-python-commands-and-used-up-folders.md).
- new: [One flipped bit in a step's index gave the next step some pairs twice](new-python-damaged-index-repeats-pairs.md).
- new: [A Python resume took other people's changes for the job's own, by their dates](new-python-dates-hide-a-change.md).
- new: [A `Counter` of two-letter keys was taken for pairs](new-python-dict-taken-for-pairs.md).
- new: [A kill as a script published left a hidden copy of the output](new-python-draft-left-by-kill.md).
- new: [What functions wrote to a file that they kept open was lost](new-python-file-left-open.md)
- new: [Any folder with an entry `runs` passed for a script's state folder](new-python-folder-with-runs-taken-for-state.md).
- new: [A Python task that met a full shared disk got its host excluded](new-python-full-disk-blames-host.md).
- new: [Between steps, a Python script fails on faults that a step survives](new-python-gives-up-between-steps.md). **Open.**
- new: [A script that ignores SIGCHLD took every failure of the program for success](new-python-ignored-sigchld.md).
- new: [After a kill, a later step's last file got an earlier step refused](new-python-kill-refuses-an-earlier-step.md).
- new: [A Python step that is killed before its clean-up keeps its map's output](new-python-killed-step-keeps-its-packs.md)
- new: [A late host put an old round's file under the running step](new-python-late-host-writes-an-old-round.md).
- new: [Steps that were saved after a kill at the very end of a run are discarded](new-python-late-run-loses-saved-steps.md).
- new: [A Python resume missed edits in later steps, in `python -m`, and behind a frame](new-python-later-step-misses-edits.md).
- new: [A script whose host lacked the output's mount could still publish there](new-python-lone-host-publishes-privately.md).
- new: [One error of a client's connection failed a script at once](new-python-lost-server-fails-a-script.md).
- new: [The notes of what functions had read were not synced, and their loss hid an edit](new-python-notes-not-synced.md).
- new: [A script's output and its last saved step could be changed through each other](new-python-output-linked-to-saved-step.md).
- new: [`overwrite=True` takes a command's word for the old output](new-python-outputs-name-as-a-word.md).
- new: [A resume mixed two values of a variable that seemed to be only logged, or two listings of a folder](new-python-parameter-taken-for-a-message.md).
- new: [A Python script failed if a node's port was taken between two steps](new-python-port-taken-between-steps.md).
- new: [A script published on its own host's view](new-python-publishes-on-one-view.md).
- new: [Hosts that all write one file in each round may refuse an unchanged resume](new-python-quicker-host-refuses-a-resume.md).
- new: [Compiled code refuses a global array, which is read-only](new-python-read-only-array-refused.md). **Open.**
- new: [The README's k-mer example failed on an empty file](new-python-readme-example-on-empty-file.md).
- new: [A damaged step was done again with other files, and gave a wrong answer](new-python-repair-gives-another-answer.md).
- new: [Hosts could not read a step that had just been done again](new-python-replaced-step-not-found.md).
- new: [An output that was restored from a backup could never be replaced](new-python-restored-output-blocks-overwrite.md).
- new: [A Python resume mixed two versions of a file that it could have compared](new-python-resume-mixes-used-files.md).
- new: [A Python resume could mix two versions of what each launch makes anew](new-python-resume-mixes-what-the-script-makes.md). The rest is outside the contract.
- new: [A Python resume missed an edit to an input in `/tmp`](new-python-inputs-in-tmp.md).
- new: [A resumed Python script read the notes of every host](new-python-resume-reads-all-notes.md).
- new: [`overwrite=True` discarded the earlier steps of a script that was running](new-python-running-script-overwritten.md).
- new: [A script whose functions used long doubles or an open xarray file could never resume](new-python-same-value-other-digest.md)
- new: [A script that begins by clearing its folders resumed without its tasks' files](new-python-script-clears-its-tasks-files.md).
- new: [A script that begins its result file anew resumed without what tasks had put there](new-python-script-empties-its-tasks-file.md).
- new: [A `seed` on one generator hid that tasks shared another](new-python-seed-excuses-other-generators.md).
- new: [A saved step's part from another run was believed](new-python-stale-part-believed.md).
- new: [A script used a folder that another account had put in the place of its state folder](new-python-state-folder-swapped.md)
- new: [A script failed for nothing once its finished job's state folder was removed or moved](new-python-state-removed-or-moved.md).
- new: [A step began while another host's script was writing its file](new-python-step-begins-before-its-file-is-written.md).
- new: [A damaged step was done again, and the later steps were kept though they no longer held](new-python-step-done-again-under-later-ones.md).
- new: [One build reused the steps that another had saved](new-python-steps-of-two-builds.md).
- new: [A script that was stopped between steps died by the signal](new-python-stop-between-steps.md).
- new: [A Python step failed if a task's program removed the task's file](new-python-task-uses-up-its-file.md).
- new: [A scheduler's signal cut tasks' programs short, and the tasks were saved](new-python-time-limit-saves-cut-tasks.md).
- new: [An unchanged Python job was refused, and could only go on by losing its work](new-python-unchanged-job-refused.md)
- new: [Sound Python scripts failed, or did not resume](new-python-unchanged-script-refused.md).
- new: [An edit that was undone revived a step whose files it had written over](new-python-undone-edit-revives-a-step.md).
- new: [A script's later steps were done by another build](new-python-upgrade-between-steps.md).
- new: [A Python resume mixed versions of things that the guide says are compared](new-python-uses-that-were-not-noted.md).
- new: [The hosts of a Python job can work with different values of a variable](new-python-variable-differs-by-host.md).
- new: [With no fault, a Python task that waits for long is started over](new-python-waiting-task-started-over.md)
- new: [A Python job cannot always tell its own writes from other people's](new-python-who-wrote-a-file.md).
- new: [A step hung if the script had computed with dask, Numba or LightGBM](new-python-worker-waits-for-lost-threads.md).
- new: [Workers repeated the draws of a quasi-random generator, or of one that they made themselves](new-python-workers-repeat-draws.md). The rest is outside the contract.
- new: [A function from `$BASH_ENV` was not the one that bash would have run](new-stream-bash-env-function-replaced.md).
- new: [A `$BASH_ENV` that redirected stderr hid failed stages, and hung `eval`](new-stream-bash-env-redirects-stderr.md).
- new: [Under `ssh`, what `~/.bashrc` printed went into the output of `stream`](new-stream-bashrc-under-ssh.md).
- new: [What `eval` or `source` was given could be skipped, with status 0](new-stream-eval-text-lost.md).
- new: [`source env.sh; tool`, `module load` and `a | grep -q x && b` no longer ran](new-stream-everyday-idioms-refused.md).
- new: [A late host whose difference was excused exits 1 at the end](new-stream-excuse-lapses-too-soon.md).
- new: [An exported function wrote wrong bytes if a sourced file called it](new-stream-exported-function-loses-accents.md).
- new: [The same commands cannot resume if the hosts differ in their locale](new-stream-hosts-locales-block-resume.md).
- new: [A mapper whose input never came, or whose retry hung, was not taken over](new-stream-hung-attempt-not-taken-over.md).
- new: [A mapper that a scheduler's signal had cut short was saved](new-stream-interrupted-mapper-counts.md).
- new: [`echo $MSG` was refused if the message began with a function's name](new-stream-message-taken-for-a-call.md).
- new: [A missing `$BASH_ENV` passed for unchanged](new-stream-missing-start-up-file.md).
- new: [Modules that were loaded in other ways, and the files beside them, were not compared](new-stream-module-path-mixes.md).
- new: [Three more spellings let `stream` mix two versions](new-stream-more-spellings-of-a-module.md).
- new: [A resume of `stream` mixed two versions of a file or a script that was named in full](new-stream-named-file-not-compared.md).
- new: [`stream` took logstep's own files for input](new-stream-own-files-read-as-input.md).
- new: [Some variables that a command names were not compared](new-stream-parameter-taken-for-a-host-name.md).
- new: [A resume of `stream` mixed two versions of a data file that is not shared](new-stream-resume-mixes-unnamed-data.md).
- new: [A last backslash, `eval break` and `caller` did not do what they do in bash](new-stream-rewriting-changes-meaning.md).
- new: [The search for a command's files hung, refused unchanged jobs, and still missed some](new-stream-search-reached-too-far.md).
- new: [A shared script finds nothing beside itself](new-stream-shared-file-has-no-real-path.md).
- new: [A program that was killed in text that logstep had not seen cost lines](new-stream-text-that-runs-unseen.md).
- new: [A harmless failure in a trap that `$BASH_ENV` sets failed the job](new-stream-trap-from-bash-env-fails-job.md).
- new: [A `--whole-files` task timed out while logstep read what its mapper had left](new-stream-unread-rest-times-out.md).
- new: [A script that is never run kept a job from resuming](new-stream-unrelated-script-blocks-resume.md).
- new: [A variable that differed between hosts was mixed into the answer, and then blocked the resume](new-stream-variable-differs-by-host.md).
- new: [A program that died of a broken socket was excused by another pipe](new-stream-broken-socket-once-excused.md).
- new: [An edit was missed if a task had written the file, or only its mode or type had changed](new-stream-written-file-not-compared.md).

## Found in 0.2.0

- [A closed output folder was opened to its whole group](access-closed-folder-opened-to-its-group.md).
- [Colleagues were shut out](access-colleagues-shut-out.md).
- [`--deliver` ignored a default ACL](access-delivery-ignores-default-acl.md).
- [Accuracy fell between 0.1.0 and 0.2.0](call-accuracy-fell.md).
- [Variants vanished under ALT contigs that logstep did not know](call-alt-contigs-unknown.md).
- [`--caller bcftools` dropped improper pairs, and counted some mates twice](call-bcftools-loses-and-doubles-reads.md).
- [`--cnv` gave a patient another patient's event](call-cnv-of-another-patient.md).
- [A reused CRAM may list the reads of one position in another order than a fresh one](call-cram-ties-follow-the-lanes.md)
- [A lane that was cut short was taken for whole](call-cut-lane-taken-for-whole.md).
- [Long duplications were filtered however deep the pile](call-deep-duplications-filtered.md).
- [Heteroplasmy of 2% to 3% was not always listed](call-deep-heteroplasmy-not-listed.md).
- [Duplicates counted in `DP` and `AD`](call-duplicates-counted-in-depth.md).
- [A true trio of exomes was called unrelated](call-exome-kinship.md).
- [At 6x, `GQ` was too hopeful](call-gq-too-hopeful.md).
- [The guide's `bcftools csq` command hid heterozygous stop codons](call-guides-csq-drops-heterozygotes.md).
- [A gVCF had `N` for `REF` in Y's pseudo-autosomal regions](call-gvcf-ref-masked.md).
- [Interleaved mates were taken for single reads](call-interleaved-file-accepted.md).
- [Lines of a pedigree or a BED file were dropped in silence](call-lines-dropped-in-silence.md).
- [Long amplicons and second libraries lost their variants](call-long-inserts-improper.md).
- [One lane was taken for two patients, if its path was spelt in two ways](call-one-lane-under-two-patients.md)
- [Calls depended on the order of the reads](call-order-of-reads.md).
- [Phase flipped at a region's border](call-phase-flips-at-a-border.md).
- [Insertions from 70 bases were filtered, though reads spanned them](call-spanned-insertion-filtered.md).
- [A duplicate's supplementary record may lack the flag](call-supplementary-duplicate-unflagged.md).
- [A chromosome's own reads were dropped as foreign](call-true-variants-taken-for-foreign.md)
- [With two mitochondria, variants were called twice](call-two-mitochondria.md).
- [One truncated lane kept the whole cluster idle under `--keep-going`](cut-lane-holds-back-everybody.md).
- [A delivered folder outlives swapped mates, or its own repair](delivery-keeps-a-stale-folder.md).
- [`--dry-run` and `status` disagreed with the real run](dry-run-gives-another-verdict.md).
- [A disk that is full for some seconds ends a job that is listing its sources](full-disk-ends-a-listing.md)
- [On GlusterFS, a launch with no fault hung](gluster-waiting-note-hangs-launch.md).
- [The guide's plink2 loop lost a shard](guide-plink-loop-drops-a-shard.md).
- [The guide's withdrawal kept the patient, or dropped others](guide-withdrawal-picks-wrong-people.md).
- [A node that hung or was killed left a draft in a finished job's state folder](hung-node-leaves-a-draft.md).
- [The advice for a damaged index discarded a campaign](index-changes-its-kind.md).
- [A masked reference that kept its date was called against the old index](index-misses-an-edited-reference.md).
- [A file with no blocks was never checked, and Lustre's files on tape were recalled](inputs-file-without-blocks-unchecked.md).
- [A bad sample of several waves held back all later ones under `--keep-going`](large-bad-sample-blocks-all.md).
- [Each epoch begins the last check of the inputs again](last-check-of-inputs-restarts.md)
- [The loss of one host discards the whole wave](loss-discards-a-whole-wave.md). **Open.**
- [With `--cram`, a deep spot in a sample of many lanes overflowed a node](memory-deep-spot-in-many-lanes.md).
- [Under `memory.high`, a job stalled and did not spill](memory-high-is-ignored.md).
- [Repeated keys of 10 to 40 KB overflow a node](memory-long-repeated-keys.md)
- [Each unsaved task takes about 1 KB outside `--memory`](memory-receipts-of-many-tasks.md)
- [`--cnv` spilled into the host's `/tmp`](memory-spill-into-tmp.md).
- [`zstd --long` inputs overflow a node](memory-zstd-long-window.md)
- [One host that spoiled its writes failed the job everywhere](one-host-spoils-writes-fails-all.md)
- [An output with its own project quota failed `--overwrite` after all the work](output-with-own-project.md).
- [`--overwrite` deletes the CRAMs that the sheet names](overwrite-deletes-a-reused-samples-input.md).
- [`--overwrite` deletes the only CRAM](overwrite-deletes-the-only-cram.md).
- [A late host with the earlier command replaced the newer job](overwrite-late-host-replaces-newer-job.md)
- [Lost evidence hides that lanes are gone](overwrite-lost-evidence-hides-lost-lanes.md).
- [`--overwrite` replaces another kind of job's output](overwrite-takes-another-kind-of-output.md).
- [`--overwrite` discarded a suspended job's work](overwrite-takes-paused-job-for-dead.md). **Open.**
- [A resume missed a constant that only a query named](python-constant-in-a-query.md).
- [A failed script left status 0 in `LOGSTEP_EXITS`](python-failure-leaves-exit-0.md).
- [Hosts' scripts could differ in a pipe, and a notebook in its settings](python-hosts-differ-unseen.md).
- [Other hosts' scripts deleted, doubled or lost a job's files](python-other-hosts-spoil-files.md).
- [A reducer that was done again found its own earlier change](python-reducer-adds-twice.md).
- [A Python resume or rerun emptied results, or read a later round's files](python-resume-spoils-files.md).
- [On NFS, a script missed the files that other hosts' tasks had made](python-script-misses-files-on-nfs.md).
- [The first guard on a script's files missed some cases](python-script-sees-its-own-files.md).
- [Workers each went through what the script had opened](python-scripts-open-objects.md). The rest is outside the contract.
- [A pause of 2 s let a second script wreck a running Python job](python-short-pause-is-overwritten.md).
- [`undo` did not bring back a Python job's work](python-undo.md).
- [A script that worked before `import logstep` cannot resume unchanged](python-works-before-import.md)
- [A call that NFS repeats failed the job on every host](repeated-call-fails-all-hosts.md).
- [A host without the reads' mount exited 0 over a stale output](rerun-blind-host-passes-stale-output.md).
- [A finished job whose lanes are gone fails its rerun](rerun-fails-with-lanes-gone.md).
- [A rerun never wrote a `provenance.json` that had had no room](rerun-leaves-provenance-missing.md).
- [A finished job is called running, on several hosts](rerun-on-several-hosts-called-running.md).
- [A rerun passes an output with shards of an earlier one](rerun-passes-stale-shards.md).
- [`--assume-unchanged` had to be given again if its launch saved nothing](resume-assume-unchanged-forgotten.md)
- [A new work folder, or a move with absolute paths, cost a campaign all its work](resume-new-paths-cost-all-work.md).
- [A repaired lane was refused after a stop or a kill](resume-repaired-lane-refused-after-stop.md).
- [A finished release ignores a corrected `--reuse`](reuse-corrected-batch-ignored.md).
- [A resume fails once its `--reuse` is gone](reuse-gone-fails-a-resume.md).
- [Earlier evidence turns off the sheet's `lanes`](reuse-ignores-the-count-of-lanes.md).
- [A new patient gets an earlier patient's genotypes](reuse-path-used-again.md).
- [`--reuse OLD --overwrite` puts back superseded evidence](reuse-puts-back-superseded-evidence.md).
- [A resume gives up a saved sample for older evidence, or for some of its lanes](reuse-resume-reverts-saved-sample.md).
- [Finished reducers were not saved, whatever `--save-every` said](save-every-ignores-reducers.md). **Open.**
- [Between the seal and the rename, an edit took `--overwrite`, and `undo` was refused](seal-unpublished-takes-overwrite.md)
- [A short outage, a passing ENOSPC or five kills at a commit failed every host](short-outage-fails-all-hosts.md).
- [A Slurm task waited for others that had been told to stop](signalled-tasks-are-awaited.md).
- [One bad sample ended a campaign at its first time limit](slurm-bad-sample-ends-the-campaign.md).
- [A damaged record or plan barred all saved work](state-damaged-log-bars-saved-work.md)
- [What could not be read was taken to be absent](storage-errors-taken-for-absence.md).
- [`--assume-unchanged` was ignored for a compressed input of `stream`](stream-assume-unchanged-ignored-for-gzip.md)
- [A failed last stage counted, and a sound command failed](stream-failed-stage-counts.md)
- [`stream` read every input at every launch](stream-inputs-recalled-from-tape.md).
- [`stream` read every input at each launch, and so recalled it from tape](stream-recalls-inputs-from-tape.md).
- [A damaged copy of a shared file, or a swept link, changed the answer](stream-shared-file-unchecked.md).
- [`simulate`, `demo` and `index` replaced the user's files](tools-replace-the-users-files.md).
- [Two of a user's MPICH launches on one host failed each other](two-mpich-launches-on-one-host.md).
- [`undo` does not bring back delivered folders](undo-leaves-delivered-folders.md).
- [`undo` could not take back the `--overwrite` of a finished job, and could take back an older one](undo-of-finished-job-refused.md).
- [An upgrade discarded a campaign, and `--trust-dates` did not keep it](upgrade-discards-campaign.md).
- [A file's date changed, and mixed a resume](used-date-mixes-resume.md). The rest is outside the contract.
- [A new name directly in `/tmp` mixed a resume](used-names-in-tmp.md).
- [`$WINDOW` differed between hosts, and Snakemake's variables cost all saved work](used-everyday-variables.md)
- [A finished job stood under a `PATH` that found another tool](used-finished-job-other-path.md).
- [A moved project resumed with another tool, or lost its work](used-move-mixes-versions.md).
- [A new file in the working folder mixed a resume](used-new-file-mixes-resume.md)
- [The work of a host that lacked a mount counted](used-odd-host-counts.md)
- [An edit of a table in /tmp mixed two versions](used-tmp-not-compared.md)
- [Two contents of a file went into one output if a task might have made the second](used-two-contents-excused.md)
- [A link in a `#!` line, and six rare calls, hid a file from the tracer](used-untraced-ways-to-a-file.md).
- [A resume of 0.1.0's work mixed versions that 0.1.0 refused](used-upgrade-mixes-versions.md).
- [`--assume-unchanged` had to be repeated until a launch saved something](used-word-lapses.md)

## Found while those were mended

- [A renamed sample's delivered folder was open, though its old one was closed](access-renamed-folder-is-open.md)
- [After an edit of many inputs, the advised rerun was refused](audit-stops-at-the-first-change.md)
- [Lasting errors in the log, and a commit that hangs, were awaited for ever](awaited-for-ever.md)
- [Parts of a replaced stretch failed `StrandBias` in an amplicon](call-amplicon-replacement-half-filtered.md)
- [A planner that failed removed the hidden folder of another's launch](delivery-planner-removes-the-depot.md)
- [A disk that is full for some seconds failed a job that writes scratch files](full-disk-fails-scratch-files.md)
- [A host whose reads give wrong bytes changes the answer](inputs-one-host-misreads.md)
- [With `--deliver`, a link failed for a file that opened, and ended the job](link-fails-for-a-file-that-opens.md)
- [A short outage under a lone host's reducers failed the job](lone-host-reducers-meet-an-outage.md)
- [Planning `stream` over gzip files took memory without bound](memory-planning-gzip-inputs.md)
- [A sample's list of files lay outside `--memory`](memory-sample-of-very-many-files.md)
- [Timed waves started reducers again and again, and shrank to one key](new-timed-waves.md)
- [Many threads' merges could open more files than `ulimit -n` allows](open-files-of-many-merges.md)
- [`--overwrite` closed files of another output](overwrite-closes-another-jobs-files.md)
- [`--overwrite` put superseded evidence in the place of a corrected sample](overwrite-gives-up-saved-sample.md)
- [An input that was edited between two steps got into the output in both versions](python-edit-between-steps.md). The rest is outside the contract.
- [Every host wrote to a file that was opened for an update above the `with` block](python-every-host-writes-an-early-file.md)
- [The guards on a script's files missed those in `$TMPDIR`, and after a `chdir`](python-guards-miss-other-folders.md)
- [A host that stood by took the sound first host's place in any step of over 30 s](python-idle-host-deposes-the-first.md)
- [Hosts that stood by exited 0 after the first host's `raise SystemExit(3)`](python-idle-hosts-miss-the-status.md)
- [Under MPICH, a `print` in one rank failed the next rank of that host](python-mpich-leaks-pipes.md)
- [A script that asked for its own file decided otherwise in a resume](python-script-asks-for-its-own-file.md).
- [On GlusterFS, a script read a stale copy of what other hosts' tasks had written](python-script-reads-stale-file.md).
- [A Python job stood still while one host's script was suspended](python-suspended-script-holds-up-all.md)
- [A task that woke from a pause put an old round's file over a newer one](python-woken-task-writes-an-old-round.md).
- [An unfinished job deleted a sample's only CRAM](repair-deletes-the-only-cram.md)
- [A finished release got different verdicts after a partial purge](rerun-after-partial-purge.md)
- [After a restore, `--overwrite` renamed its VCF over that of a kept release](restore-spoils-kept-folder.md)
- [Dead links barred the resume of a saved sample](resume-refused-for-dead-links.md)
- [A repaired lane was refused if `--reuse` had its sample](resume-repaired-lane-with-reuse.md)
- [A finished release passed, though `--reuse` named a correction that was not there](reuse-absent-passes-stale-release.md)
- [A colleague could not reuse a destination while its job was unfinished](reuse-fails-on-hidden-folder.md)
- [A correction was ignored if its rows were spelt otherwise](reuse-ignores-other-rows.md)
- [A sample that was called again lost to its older evidence](reuse-older-caller-wins.md)
- [Another patient with the same sample name got the first one's genotypes](reuse-other-patient-same-name.md).
- [Reads that were out of sight for a moment gave superseded calls](reuse-reads-out-of-sight.md)
- [`status` said "complete" while a last copy lay in the state folder](status-complete-over-a-last-copy.md)
- [A gVCF that was made again did not replace the delivered one](upgrade-delivered-gvcf-stays.md)
- [An upgrade discarded a campaign of 0.2.0 whose reference has Ensembl's ALT contigs](upgrade-discards-campaign-with-alt.md)
- [The leader's check of a large table of paths passed for a stall](used-last-check-taken-for-a-stall.md)
- [A task's listing of a folder that it had made was not compared](used-own-folder-not-compared.md)
- [`verify` passed two delivered folders whose names were swapped](verify-passes-swapped-folders.md)
- [Sound work was done again behind a cached listing](withdrawn-folder-behind-a-cached-listing.md)
- [A disk that was full for seconds failed a delivery](deliver-short-full-disk.md)
- [Without `STATE/manifests`, an archived sample's only CRAM is deleted](lost-manifests-cost-the-only-cram.md)
- [Each new leader read every opening since the last phase](new-leader-reads-all-openings.md)
- [Each epoch linked all files of the output again](output-is-linked-again-in-each-epoch.md)
- [A sample that was left out of one run comes back with superseded evidence](reuse-ignores-kept-folders.md)
- [The end of an amplicon's insertion passed as SNPs](call-guessed-insertion-passes-as-snps.md)
- [A file that was written to just before its delivery is delivered](deliver-date-that-moves-late.md)
- [On GlusterFS, `STATE/receipts` got two ids](gluster-receipts-get-two-ids.md)
- [A sample with a missing file held back everybody under `--keep-going`](keep-going-stops-at-missing-files.md). **Open.**
- [A short outage at a launch, or a new mount, ended the job](outage-at-launch-fails-the-job.md). **Open.**
- [Without its state folder, a cohort could not be overwritten](overwrite-refused-without-state.md)
- [Each planning host went through the receipts from the start](planning-reviews-receipts-from-zero.md)
- [A script that joined a running job cleared its files](python-joining-script-clears-results.md)
- [With a host lost, each later job of a script waited 95 s](python-later-job-waits-thrice.md)
- [What a script read while logstep was at work did not count](python-reads-during-a-step.md)
- [The guard on a script's files refused three everyday scripts](python-sound-scripts-never-resumed.md)
- [A script that was started twice was refused, and one out of reach lost its steps](python-started-twice.md)
- [With its reads archived, a campaign could not go on from the copy that was left](recovery-from-a-copy-refused.md)
- [A host that restarted as an `--overwrite` ended was told that the job had changed](rerun-judges-the-replaced-output.md)
- [A correction under another name was passed over](reuse-drops-a-stranger-in-silence.md)
- [`--reuse DIR` passed over a delivered folder that had lost its manifest](reuse-skips-folder-without-manifest.md)
- [A stopped `--serial` run left patients' CRAMs in a hidden folder](serial-leaves-hidden-crams.md)
- [CRAMs that no launch of this build had discarded were deleted](state-inherited-crams-deleted.md)
- [Finished samples were given up when their folder was out of sight](state-saved-files-in-another-folder.md)
- [An early signal left a process of `stream` behind](stream-early-signal-leaves-a-fork.md)
- [An example's order, quoted pedigrees, and a dead link under `verify`](three-small-faults-of-inputs.md)
- [A sick host's trial empties the file of a finished task](trial-spoils-a-finished-tasks-file.md)
- [Three small faults around `--overwrite` and `undo`](undo-small-faults.md)
- [A resume did not miss a file that a saved task had made in a folder, and renamed with it](used-file-in-a-renamed-folder.md)
- [A resume took another job's files for those of its saved tasks](used-made-file-rewritten.md)
- [On NFS, hosts that wrote one file lost each other's bytes](used-nfs-hosts-write-one-file.md)
- [A file in a folder that is named after the allocation was never compared](used-table-in-each-jobs-tmpdir.md)
- [A dry run's advice did not always end a spill](dry-run-advice-assumes-even-nodes.md)
- [Three steps still start from zero at each loss](leaders-last-steps-need-one-epoch.md). **Open.**
- [BAM input with deep spots passed the memory limit](memory-deep-spots-in-bam.md)
- [An index was published with an older date than its data](output-index-older-than-its-data.md)
- [A rerun is refused once a later step has folded SQLite's log into its database](python-database-log-bars-rerun.md)
- [A step failed if a task listed the folder of the script's log](python-listing-misses-the-log.md)
- [A Python job fails if its working folder's file system is mounted again](python-remount-fails-job.md). **Open.**
- [`status` said "stopped" if it could not read the heartbeat](status-stopped-while-a-launch-starts.md)
- [Two needless refusals of a campaign that 0.1.0 began](upgrade-two-refusals-of-old-campaigns.md). **Open.**
- [An attempt that is killed leaves half a file, which the next one uses](used-killed-attempt-leaves-half-a-file.md)
- [Better evidence in a folder that the command does not name is overlooked](reuse-sees-only-the-folders-that-it-is-given.md)
- [A hidden folder with CRAMs went unmentioned under another `--state`](hidden-folder-of-another-state-unmentioned.md)
- [`overwrite=True` is refused for a launch that has exited](python-ended-launch-bars-overwrite.md)
- [A script that writes a Makefile and runs `make` cannot be resumed](python-make-bars-resume.md).
- [A script that points a link elsewhere between steps fails](python-moved-link-fails-job.md). **Open.**
- [Files are lost in the folder of an earlier call](python-earlier-calls-folder.md).
- [A resume erases what saved tasks have printed to the script's file](python-resume-erases-what-tasks-printed.md).
- [A resume misses an edit of a file that the first launch has made](python-resume-misses-edit-of-its-own-file.md). **Open.**
- [After a caught failure, every later step seems to fail](python-steps-after-a-caught-failure.md). **Open.**
- [A task's thread or program is killed while it still writes](python-task-leaves-work-running.md).
- [A rerun passes an output that was edited](rerun-passes-an-edited-output.md)
- [A swap of two names opens a file that the user had closed](swap-of-names-opens-a-closed-file.md)
- [Files that are used through `ssh`, `srun` or `docker` are not compared](used-through-a-server.md). Outside the contract.
- [A resume fails if saved samples' reads are archived as it starts](archiving-at-a-launch-fails-a-resume.md). **Open.**
- [`call` refuses its own CRAM file if two lanes had the same read names](call-refuses-its-own-cram.md).
- [A top-up of a CRAM file counted as another library](call-top-up-of-a-cram-splits-its-library.md).
- [A CRAM without M5 was decoded with the wrong reference](cram-without-m5-gets-other-reference.md).
- [Hosts that had joined late exited minutes after the output](late-hosts-repeat-a-long-check.md)
- [`--ped` misread a `.psam` file without families](ped-misreads-psam.md)
- [A withdrawn patient's CRAM stayed in the hidden folder, unmentioned](purged-jobs-epochs-unmentioned.md)
- [A Python job cannot resume once `STATE/runs` is deleted](python-deleted-runs-bars-resume.md). **Open.**
- [After the loss of its first host, a Python job read two versions of a file](python-successor-forgets-first-reads.md).
- [A step that used SymPy failed for a shared random generator](python-sympy-fails-step.md)
- [A finished job is refused over the delivered folder of a former name](rerun-refused-for-a-stray-delivered-folder.md).
- [The restore of an older state folder cost the only CRAMs of later samples](restore-of-older-state-deletes-crams.md)
- [A sample kept the genotypes of reads that had been moved to another patient](reuse-keeps-reads-that-were-moved.md).
- [A sample that is put back after a purge is called from the lanes that are left](sample-put-back-after-a-purge.md).
- [An output from an older backup was taken for newer than a kept folder](reuse-restored-output-taken-for-newer.md)
- [A sealed output was deleted once its state folder was lost](sealed-output-lost-with-its-state.md)
- [`--serial` called a sample from the lanes that an unfinished job had let go](serial-ignores-an-unfinished-job.md)
- [`undo` in a copy put back a folder that the original had replaced](undo-takes-another-historys-shelf.md)
- [A kill between the tracer's look and its wait was put down to an outsider](watch-kill-between-look-and-wait.md)
- [A host whose reads hung held up a review for seven minutes](review-waits-for-a-hung-host.md)
