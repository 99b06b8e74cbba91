# Bugs

One page for each: how it showed, its cause, the fix, its test, and what the fix cost. Most were found by ten reviews of bc4a6a6, and
carry their review's name and number. Those marked *new* came from checking the fixes, and some were caused by one. The open ones are
also among the README's [known issues](../../README.md#known-issues).

## What the fixes cost

- **Speed,** on 32 quiet cores, in three alternating runs against bc4a6a6. `bench/genome` took 46.0 s (42.9 to 50.1) at db548c39, against 45.1 s (43.8 to 47.7).
  Its SNPs scored the same, and its indels' recall fell from 0.9342 to 0.9333. Several fixes to `call` came later, and their CPU time was not measured.
- **Storage.** `bench/gzip-cohort --patients 8 --seconds 40` moved 1.08x the input and output at cc93bea0, as at bc4a6a6. With a host killed it was 1.15x to 1.23x, against 1.13x to 1.30x.
  The script has changed between the two, so its times do not compare.
- **Formats.** State folders, indexes and `evidence/` from before are refused. Run `logstep index` again. Hosts of earlier versions cannot join a job.
- **Planning and listing** read two or three times as much, since hosts vote on them. Listing ten million pairs of files [takes about 240 million requests](storage-16-swapped-inputs-unnoticed.md) on three hosts.
- **Mounts.** One host whose mounts show more inputs than the others' stops the job, and the output may wait 30 s for it.
- **Resumes** of `stream` and Python compare more, and so refuse some harmless changes, with a way out.
- **`--overwrite`** runs a finished job of the user's own code again. After a `kill -9` it first waits for twice `--suspect-after`.
- **The state folder** must be new or empty, and is private. Each host keeps a folder of links in its own `/tmp` while it runs.
- **`stream`** refuses a few rare constructs of bash, and says what to write instead.

## The state folder and the output

- known 3: [An error makes `--overwrite` discard a finished job](known-03-error-discards-finished-job.md).
- known 11: [Damage after a byte's last reading is published](known-11-damage-after-the-last-reading.md). **Open.**
- large-outputs 1: [Damage that the file system reports as an error blocked the job for good](large-outputs-01-unreadable-file-blocks-job.md). **Partly open.**
- large-outputs 2: [Assembling the output starts from nothing after each failure](large-outputs-02-assembly-restarts-from-zero.md). **Open.**
- large-outputs 3: [After the seal, a failure left the last check to hosts that kept no progress](large-outputs-03-last-check-restarts-from-zero.md). **Partly open.**
- large-outputs 4: [`status` said "stopped" while a new launch made the last check](large-outputs-04-status-stopped-while-publishing.md).
- large-outputs 5: [A file that stays locked after a stall of storage holds up its node's commands](large-outputs-05-locked-file-holds-up-commands.md). **Open.**
- mounts 11: [A sealed folder that is deleted loses the job](mounts-11-sealed-folder-deleted.md).
- new: [If the leader dies in the last check, every host makes that check at once](new-output-every-host-publishes.md).
- new: [No output can be replaced on a mount that forbids `chmod` or ACLs](new-output-mount-forbids-chmod.md).
- new: [A rerun deletes in a folder that is no longer the job's](new-state-clean-up-in-a-foreign-folder.md).
- new: [Under `--overwrite`, a passing error makes a finished job look changed](new-state-error-taken-for-change.md).
- new: [Work is saved in a folder that another account has put in the job's place](new-state-folder-swapped.md). **Open.**
- new: [The last host to plan ends the others with its own wrong mount](new-state-last-planner-blames-its-mount.md).
- new: [`chmod g+rx` on the state folder lets the group write in it](new-state-opened-folder-is-writable.md).
- new: [A clean-up that is paused deletes the next job's work](new-state-paused-clean-up.md).
- new: [`--overwrite` discards the work of a job that is paused on another machine](new-state-paused-job-overwritten.md). **Open.**
- new: [A leader that wakes as the job ends may leave a manifest](new-state-woken-leader-leaves-a-manifest.md). **Open.**
- new: [A planner with a wrong mount ends a sound host that is paused](new-state-wrong-mount-ends-a-paused-host.md).
- storage 1: [The old output passes for the new one, which is deleted](storage-01-old-output-taken-for-new.md).
- storage 2: [An output inside the state folder is deleted](storage-02-output-inside-state.md).
- storage 3: [`--overwrite` discards the work of a job that runs on another machine](storage-03-running-job-overwritten.md).
- storage 4: [`--overwrite` deletes inputs that lie in the output](storage-04-overwrite-deletes-input.md).
- storage 5: [`--overwrite` deletes an archive behind a link](storage-05-overwrite-follows-link.md).
- storage 6: [A job that outlives its state folder commits into the next job's log](storage-06-old-job-writes-into-new-state.md).
- storage 8: [A sync that fails with EROFS counts as a success](storage-08-fsync-erofs-ignored.md).
- storage 10: [A refused first start later deletes the whole state folder](storage-10-late-host-deletes-state.md).
- storage 11: [`--serial --overwrite` deletes both outputs](storage-11-serial-overwrite-loses-both.md).
- storage 12: [A gap in the log is filled in, and the job hangs](storage-12-missing-log-record-hangs.md).
- storage 13: [`--overwrite` takes away files that the user keeps in the output](storage-13-overwrite-takes-users-file.md).
- storage 14: [A user's folder is accepted as `--state`, and their `scratch/` is deleted](storage-14-users-folder-as-state.md).
- storage 15: [An old grave blocks `--overwrite` for good](storage-15-stale-grave-blocks-overwrite.md).
- storage 17: [Folders that the job makes above its output are not synced](storage-17-output-parents-not-synced.md).

## Launching and mounts

- jobs 1: [Tasks that each had a job of their own exited with 0, and no output](jobs-01-ranks-exit-0-without-output.md).
- jobs 27: [Slurm hosts that share a machine made one vote](jobs-27-hosts-of-one-name.md).
- known 7: [Under srun or mpirun, one host that did not start failed the launch](known-07-one-host-does-not-start.md).
- large-inputs 2: [A resume dropped the lanes of a folder that had vanished](large-inputs-02-resume-drops-vanished-lanes.md).
- large-inputs 6: [A lost listing and a repaired file stopped the job for good](large-inputs-06-lost-listing-blocks-overwrite.md).
- mounts 1: [The output was published in one host's private folder](mounts-01-output-on-a-private-mount.md).
- mounts 2: [`call` lost the lanes that one host could not see](mounts-02-listing-misses-a-mount.md).
- mounts 3: [`stream` lost the files that the planning host could not see](mounts-03-plan-misses-a-mount.md).
- mounts 4: [Commands missed their shared files while a mount was gone](mounts-04-shared-files-lost-with-the-mount.md).
- mounts 7: [One or two hosts with a wrong view ended the launch for all](mounts-07-few-bad-hosts-end-the-launch.md).
- mounts 9: [A host without the state's mount ran a job of its own](mounts-09-private-state-runs-its-own-job.md).
- mounts 11: [A host whose log was hidden exited instead of being excluded](mounts-11-hidden-log-ends-a-host.md).
- new: [A host that cannot use the log as it starts exits 1, though the others finish](new-errors-first-look-fails.md). **Open.**
- new: [A host that cannot write as it starts exits 1, though the others finish](new-errors-host-fails-as-it-starts.md).
- new: [A leader that alone cannot use one folder fails the job on all hosts](new-errors-leader-cannot-use-one-folder.md). **Partly open.**
- new: [Inputs are left out if most of the hosts that are asked lack their mount](new-launch-all-who-are-asked-lack-a-mount.md). **Open.**
- new: [A host exited 0 on the word of others, though it could see that the job was another](new-launch-complete-on-hearsay.md).
- new: [An excluded host that came late exits 0 though a lane has changed](new-launch-excluded-host-skips-the-lanes.md). **Open.**
- new: [A planner whose first writes hung held up the launch for good](new-launch-first-writes-hang.md).
- new: [The guard of a killed host deleted whatever was in a folder of the right name](new-launch-guard-deletes-a-planted-folder.md).
- new: [The last member's own fault ends the launch for hosts that are outside it](new-launch-last-member-fails-for-all.md). **Open.**
- new: [A late host exits 1 from a complete job, if it cannot read the plans just then](new-launch-late-host-fails-at-the-end.md). **Open.**
- new: [A host that saw a copy of the state folder resumed the job there](new-launch-on-a-copy-of-the-state.md). **Partly open.**
- new: [One host's wrong mount can end the launch for hosts that are paused or held up](new-launch-one-wrong-mount-ends-paused-hosts.md). **Open.**
- new: [A passing error of storage made all hosts refuse `--overwrite`](new-launch-passing-error-blocks-overwrite.md).
- new: [One host of two whose writes hang holds up the listing](new-launch-second-lister-cannot-write.md). **Open.**
- new: [Another account can stop a minority of the hosts as they start](new-launch-stranger-stops-a-minority.md). **Open.**
- new: [A late host's call wiped out the list of the hosts that had met](new-launcher-late-host-replaces-list.md).
- new: [A task that waited for its host's first could not be stopped](new-launcher-waiting-task-ignores-stop.md).
- storage 7: [A host joined a launch of other inputs, and exited 0](storage-07-joiner-ignores-its-inputs.md).
- storage 16: [Inputs of one size and date could change places unnoticed](storage-16-swapped-inputs-unnoticed.md). **Partly open.**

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
- known 9: [A crash of the leader that is bound to recur is repeated nine times for each node](known-09-leader-crash-loop.md).
- new: [A bad task is never named if it hangs on one of only three hosts](new-control-bad-task-beside-a-hung-host.md). **Open.**
- new: [A host that cannot see the input was let back in after ten seconds](new-control-blind-host-passes-write-trial.md).
- new: [A host that had been paused took the end of a new launch for that of the old](new-control-end-told-without-its-epoch.md).
- new: [No job started if one call of the first host to the log never returned](new-control-first-applicant-hangs-in-one-call.md).
- new: [A first host that cannot write the log keeps the job from being launched](new-control-first-host-cannot-write-the-log.md).
- new: [Of two hosts, one that keeps falling silent is never named](new-control-flapping-host-of-two-unnamed.md). **Open.**
- new: [Rare hangs and failures in fresh seeds of the simulator](new-control-found-by-fresh-seeds.md). **Open.**
- new: [A leader whose folder of plans was hidden failed the job on all hosts](new-control-hidden-plans-fail-the-job.md).
- new: [A host whose storage stalls is dropped, and never excluded](new-control-host-with-stalled-storage-is-not-excluded.md).
- new: [Of two hosts with a failing link, the junior is excluded, whichever end is bad](new-control-junior-of-two-is-blamed.md). **Open.**
- new: [Several tasks that each take down their host take down all](new-control-killer-tasks-excuse-each-other.md).
- new: [The only member holds the job though none of its reads returns](new-control-last-member-cannot-read.md).
- new: [Errors of storage on the leader's host alone fail the job on all hosts](new-control-leader-with-storage-errors-fails-the-job.md).
- new: [A new leader forgets how long the loading has taken](new-control-new-leader-forgets-loading.md).
- new: [One crash of the leader counted as several](new-control-one-crash-counts-for-several-commits.md).
- new: [A member that was still planning an old launch could not propose an epoch](new-control-overtaken-planner-cannot-propose.md).
- new: [Pauses of its node get a sound task blamed](new-control-pauses-blame-a-sound-task.md). **Open.**
- new: [A burst of errors on all hosts got the planning host excluded](new-control-planner-excluded-for-errors-of-all.md).
- new: [Passing I/O errors elsewhere kept a host whose every task fails from being excluded](new-control-recoveries-hide-a-failing-host.md).
- new: [The second opinion on a listing waited for a write that nobody needed](new-control-review-waits-for-a-write.md).
- new: [A short save made a hung reducer look alive](new-control-short-save-hides-a-hung-reducer.md).
- new: [A leader with a bad link gets a sound host excluded](new-control-slow-leader-gets-another-excluded.md).
- new: [A stall of all hosts' writes got the most senior hosts excluded](new-control-stall-of-all-writes-excludes-seniors.md).
- new: [A reducer that was given up made the next stall take three times as long](new-control-stall-taken-for-harmless.md).
- new: [A sound host can be excluded when storage is slow for all](new-control-successor-waits-for-a-slow-sync.md). **Open.**
- new: [A task that stops its node was never named](new-control-task-that-stops-its-node.md). **Partly open.**
- new: [No job starts if calls to the log hang on both of the first two hosts](new-control-two-applicants-hang.md). **Open.**
- new: [A running host's wrong mount can still fail the job for all](new-control-wrong-mount-recorded-for-all.md). **Open.**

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
- calls 11: [A BAM with two primary records for a mate is not always refused](calls-11-bam-mate-twice.md). **Open.**
- calls 12: [An indel beside another gap was not left-aligned](calls-12-indel-not-left-aligned.md).
- large-inputs 1: [From 150x, false heterozygotes of a missing paralogue passed](large-inputs-01-no-mask-in-deep-samples.md).
- large-inputs 3: [From 250x, homozygous long duplications were called heterozygous](large-inputs-03-deep-duplications-heterozygous.md).
- large-inputs 4: [One failed look at the list of ALT contigs lost their calls](large-inputs-04-alt-list-missed.md).
- large-inputs 5: [Under `--cram`, one row cost every sample's saved work](large-inputs-05-cram-row-costs-every-sample.md).
- large-inputs 7: [Patterns paired the wrong files if an R1 and an R2 were both missing](large-inputs-07-patterns-pair-wrong-files.md).
- large-inputs 8: [`logstep index` passed an edited reference, and a truncated one](large-inputs-08-reference-edit-unnoticed.md).
- new: [At 300x, true homozygotes were filtered as `StrandBias`](new-call-deep-homozygotes-fail-strand-bias.md). **Partly open.**
- new: [A file that is listed twice by way of a link may pass unnoticed](new-call-file-listed-twice-through-link.md). **Open.**
- new: [Reads from elsewhere make false heterozygotes more surely at 300x than at 30x](new-call-strays-pass-at-300x.md). **Open.**

## `stream`

- jobs 2: [A program that is killed to the left of `&&` loses its lines](jobs-02-failure-before-and.md).
- jobs 4: [An edit to a script left the old output in place](jobs-04-stale-scripts.md).
- jobs 5: [A second attempt can spoil a file that a `stream` mapper writes](jobs-05-stream-second-attempt-spoils-file.md). **Open.**
- jobs 6: [Rewriting a command changed its answer](jobs-06-rewriting-changes-the-answer.md).
- jobs 9: [`--overwrite` dropped the files of a list that was a pipe](jobs-09-list-read-twice.md).
- jobs 14: [The batch script believed an old state, or requeued for ever](jobs-14-batch-script.md).
- jobs 15: [A compressed file that was cut to nothing passed for an empty input](jobs-15-empty-gzip.md).
- jobs 16: [The word count in `stream --help` was not its pipeline's](jobs-16-help-example.md).
- jobs 17: [Two files with no newline changed places unnoticed](jobs-17-swapped-files.md).
- jobs 18: [A program in the background held its task for as long as it lived](jobs-18-daemon-holds-the-task.md).
- new: [What `eval` or `source` was given could be skipped, with status 0](new-stream-eval-text-lost.md).
- new: [`source env.sh; tool`, `module load` and `a | grep -q x && b` no longer ran](new-stream-everyday-idioms-refused.md).
- new: [An exported function wrote wrong bytes if a sourced file called it](new-stream-exported-function-loses-accents.md).
- new: [Some variables that a command names were not compared](new-stream-parameter-taken-for-a-host-name.md).
- new: [A resume of `stream` mixes two versions of a data file that is not shared](new-stream-resume-mixes-unnamed-data.md). **Open.**
- new: [A program that was killed in text that logstep had not seen cost lines](new-stream-text-that-runs-unseen.md). **Partly open.**
- new: [A script that is never run keeps a job from resuming](new-stream-unrelated-script-blocks-resume.md). **Open.**
- new: [A variable that differed between hosts was mixed into the answer, and then blocked the resume](new-stream-variable-differs-by-host.md). **Partly open.**
- storage 9: [One failed look at a script made `--overwrite` discard all saved work](storage-09-unseen-script-discards-work.md).

## Python

- jobs 3: [A resume can mix two versions of what only other code reads](jobs-03-python-resume-misses-unseen-inputs.md). **Open.**
- jobs 3: [Python reruns gave the old answer after an edit](jobs-03-python-stale-reruns.md).
- jobs 5: [With no fault, a second attempt truncated a Python task's file](jobs-05-second-attempt-truncates-file.md).
- jobs 8: [`overwrite=True` deleted another job's output](jobs-08-python-replaces-foreign-output.md).
- jobs 10: [An unchanged script was refused, and a mended input cost the whole step](jobs-10-python-refuses-to-resume.md).
- jobs 11: [`logstep.read` gave copies of the script's classes](jobs-11-read-copies-classes.md).
- jobs 12: [Python workers differed from each other, unnoticed](jobs-12-workers-differ-unnoticed.md).
- jobs 13: [A damaged step became the output](jobs-13-python-publishes-damaged-step.md).
- jobs 19: [A thread that closed a file near the fork killed every worker](jobs-19-thread-closes-file.md).
- jobs 20: [A lock that a thread held at the fork stayed held in every worker](jobs-20-lock-held-at-fork.md).
- jobs 21: [A value with a field `nbytes` failed its task](jobs-21-value-named-nbytes.md).
- jobs 22: [A function's fork answered in its worker's place](jobs-22-fork-in-function.md).
- jobs 23: [The restart at `import logstep` found stdin empty](jobs-23-restart-repeats-effects.md).
- jobs 24: [`sys.exit(0)` in the `with` block gave status 0 and no output](jobs-24-exit-0-without-output.md).
- jobs 25: [A big-endian array came back little-endian](jobs-25-byte-order.md).
- jobs 26: [A buffer that was filled again gave its last value for every pair](jobs-26-value-changed-after-yield.md).
- new: [A kill as a script published left a hidden copy of the output](new-python-draft-left-by-kill.md).
- new: [A Python task that met a full shared disk got its host excluded](new-python-full-disk-blames-host.md).
- new: [Between steps, a Python script fails on faults that a step survives](new-python-gives-up-between-steps.md). **Open.**
- new: [A Python resume missed edits in later steps, in `python -m`, and behind a frame](new-python-later-step-misses-edits.md).
- new: [A script whose host lacks the output's mount can still publish there](new-python-lone-host-publishes-privately.md). **Open.**
- new: [A script published on its own host's view](new-python-publishes-on-one-view.md).
- new: [The README's k-mer example failed on an empty file](new-python-readme-example-on-empty-file.md).
- new: [A Python resume mixed two versions of a file that it could have compared](new-python-resume-mixes-used-files.md).
- new: [A Python resume can mix two versions of what each launch makes anew](new-python-resume-mixes-what-the-script-makes.md). **Open.**
- new: [A resumed Python script reads the notes of every host](new-python-resume-reads-all-notes.md). **Open.**
- new: [A `seed` on one generator can hide that tasks share another](new-python-seed-excuses-other-generators.md). **Open.**
- new: [A script that was stopped between steps died by the signal](new-python-stop-between-steps.md).
- new: [A Python step failed if a task's program removed the task's file](new-python-task-uses-up-its-file.md).
- new: [Sound Python scripts failed, or did not resume](new-python-unchanged-script-refused.md).
- new: [With no fault, a Python task that waits for long is started over](new-python-waiting-task-started-over.md). **Open.**
- new: [A Python job cannot always tell its own writes from other people's](new-python-who-wrote-a-file.md). **Open.**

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
- security 14: [An index or evidence whose checksums were forged crashed the job](security-14-forged-checksums.md). **Open.**
- security 15: [A file's name could command the user's terminal](security-15-terminal-escapes.md).

## The tests

- flaky 7: [The harness held up its own tests for seconds](flaky-07-harness-holds-up-its-tests.md).
- flaky 8: [Tests raced the jobs that they watched](flaky-08-tests-that-race-their-jobs.md).
