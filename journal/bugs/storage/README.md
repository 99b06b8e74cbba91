# The state folder and the output

- [A disk that is full for some seconds ends a job that is listing its sources](full-disk-ends-a-listing.md)
- [A disk that is full for some seconds failed a job that writes scratch files](full-disk-fails-scratch-files.md)
- [A hidden folder with CRAMs went unmentioned under another `--state`](hidden-folder-of-another-state-unmentioned.md)
- [An error makes `--overwrite` discard a finished job](known-03-error-discards-finished-job.md)
- [Damage after a byte's last reading is published](known-11-damage-after-the-last-reading.md)
- [Damage that the file system reports as an error blocked the job for good](large-outputs-01-unreadable-file-blocks-job.md)
- [Assembling the output started from nothing after each failure](large-outputs-02-assembly-restarts-from-zero.md)
- [After the seal, a failure left the last check to hosts that kept no progress](large-outputs-03-last-check-restarts-from-zero.md)
- [`status` said "stopped" while a new launch made the last check](large-outputs-04-status-stopped-while-publishing.md)
- [A file that stays locked after a stall of storage holds up its node's commands](large-outputs-05-locked-file-holds-up-commands.md)
- [A writer that woke late wrote into a published file](late-writer-moves-a-published-date.md)
- [With `--deliver`, a link failed for a file that opened, and ended the job](link-fails-for-a-file-that-opens.md)
- [The rounds of a join met damaged sections one by one](new-output-damaged-sections-met-one-by-one.md)
- [If the leader dies in the last check, every host makes that check at once](new-output-every-host-publishes.md)
- [Files that were joined from discarded work took up space until the next assembly](new-output-joined-files-outlive-overwrite.md)
- [A leader that alone could not read a sealed file failed the job](new-output-leader-cannot-read-its-seal.md)
- [No output can be replaced on a mount that forbids `chmod` or ACLs](new-output-mount-forbids-chmod.md)
- [A client's cache could hide a moved output or an edited lane](new-state-cache-hides-a-change.md)
- [A locked file that the job did not need kept a bad block from being repaired](new-state-census-waits-for-a-locked-file.md)
- [A rerun deletes in a folder that is no longer the job's](new-state-clean-up-in-a-foreign-folder.md)
- [The last clean-up deleted a user's copies of the report](new-state-copies-of-the-report-deleted.md)
- [`--overwrite` in a copy of a sealed project published the original's output](new-state-copy-publishes-the-original.md)
- [Under `--overwrite`, a passing error makes a finished job look changed](new-state-error-taken-for-change.md)
- [Some errors of storage still passed for answers, and `demo` deleted calls that were not its own](new-state-errors-taken-for-answers.md)
- [An excluded host exited 1 while the others published the output](new-state-excluded-host-fails-at-the-seal.md)
- [The way out for one harmless edit hid all later ones](new-state-excuse-hides-later-edits.md)
- [One failed look at a folder ended an `--overwrite`](new-state-failed-look-taken-for-a-file.md)
- [The way out of a finished job's refusal worked only for the first host](new-state-first-host-deletes-the-excuse.md)
- [A full disk under stderr failed the job](new-state-full-disk-under-stderr.md)
- [A launch wrote its epoch into a gap in the log](new-state-gap-in-log-is-filled.md)
- [On GlusterFS, a file that had just been given its name was taken for a damaged one](new-state-glusterfs-stub-taken-for-damage.md)
- [`--overwrite` deleted inputs that lay in the old output](new-state-inputs-deleted-with-the-old-output.md)
- [Kills leave drafts and probes in a finished state folder](new-state-kills-leave-drafts-and-probes.md)
- [The last host to plan ends the others with its own wrong mount](new-state-last-planner-blames-its-mount.md)
- [The clean-up of a finished job failed the run that overwrote it](new-state-late-clean-up-fails-overwrite.md)
- [A log that was spliced from two histories was believed](new-state-log-of-two-histories.md)
- [A damaged record of tasks that were done again hides an edit](new-state-lost-record-hides-redone-tasks.md)
- [A missing record kept a launch on several hosts from ending](new-state-missing-record-hangs-a-cluster.md)
- [A state folder that was moved between the seal and the rename had the mounts blamed](new-state-moved-after-its-seal.md)
- [`status` called a moved Python project failed](new-state-moved-project-shows-as-failed.md)
- [A disk that is full as the job ends leaves it without `report.json`](new-state-no-report-on-a-full-disk.md)
- [A host with an old copy of the output's file system published there](new-state-old-copy-of-the-hidden-folder.md)
- [Before Linux 5.8, work was saved in a private folder of the same file system](new-state-old-kernel-confuses-mounts.md)
- [A clean-up that is paused deletes the next job's work](new-state-paused-clean-up.md)
- [`--overwrite` discards the work of a job that is paused on another machine](new-state-paused-job-overwritten.md)
- [A paused `--overwrite` deleted another job's output](new-state-paused-run-buries-another-output.md)
- [A power cut can hide an output that has been seen](new-state-power-cut-hides-the-output.md)
- [A job failed, or could never be finished, once a purge had taken a marker](new-state-purged-marker-blocks-the-output.md)
- [Two errors gave a remedy that did not work](new-state-remedies-that-fail.md)
- [One mishap was taken for storage that keeps damaging files](new-state-repairs-are-given-up.md)
- [The report of an overwritten run stayed while the new one ran](new-state-report-outlives-its-run.md)
- [After a restore, `--overwrite` failed in every launch, and gave no way out](new-state-restored-output-blocks-overwrite.md)
- [A job that was killed just before its rename published the answer of an old table](new-state-sealed-job-ignores-an-edit.md)
- [An excuse that was spent on another job hides the same change from that one](new-state-spent-excuse-hides-a-change.md)
- [Another account's empty folder cost a job all its work](new-state-stranger-takes-the-outputs-name.md)
- [Folders are known across mounts by inode and change time alone](new-state-twin-folders-taken-for-one.md)
- [One unreadable lane failed its sample's listing, even with `--keep-going`](new-state-unreadable-lane-fails-listing.md)
- [A leader that wakes as the job ends may leave a manifest](new-state-woken-leader-leaves-a-manifest.md)
- [A wrong mount misled `--overwrite` as it watched the last run](new-state-wrong-mount-during-the-wait.md)
- [A planner with a wrong mount ends a sound host that is paused](new-state-wrong-mount-ends-a-paused-host.md)
- [A wrong mount on the leader failed `--overwrite` on every host](new-state-wrong-mount-fails-the-replacement.md)
- [An index was published with an older date than its data](output-index-older-than-its-data.md)
- [Each epoch linked all files of the output again](output-is-linked-again-in-each-epoch.md)
- [An output with its own project quota failed `--overwrite` after all the work](output-with-own-project.md)
- [`--overwrite` closed files of another output](overwrite-closes-another-jobs-files.md)
- [A late host with the earlier command replaced the newer job](overwrite-late-host-replaces-newer-job.md)
- [Without its state folder, a cohort could not be overwritten](overwrite-refused-without-state.md)
- [`--overwrite` replaces another kind of job's output](overwrite-takes-another-kind-of-output.md)
- [`--overwrite` discarded a suspended job's work](overwrite-takes-paused-job-for-dead.md)
- [A withdrawn patient's CRAM stayed in the hidden folder, unmentioned](purged-jobs-epochs-unmentioned.md)
- [With its reads archived, a campaign could not go on from the copy that was left](recovery-from-a-copy-refused.md)
- [After a restore, `--overwrite` renamed its VCF over that of a kept release](restore-spoils-kept-folder.md)
- [Between the seal and the rename, an edit took `--overwrite`, and `undo` was refused](seal-unpublished-takes-overwrite.md)
- [A sealed output was deleted once its state folder was lost](sealed-output-lost-with-its-state.md)
- [`--serial` called a sample from the lanes that an unfinished job had let go](serial-ignores-an-unfinished-job.md)
- [`--serial` wrote the cohort's index before its VCF](serial-index-older-than-its-vcf.md)
- [A damaged record or plan barred all saved work](state-damaged-log-bars-saved-work.md)
- [Finished samples were given up when their folder was out of sight](state-saved-files-in-another-folder.md)
- [`status` said "stopped" if it could not read the heartbeat](status-stopped-while-a-launch-starts.md)
- [The old output passes for the new one, which is deleted](storage-01-old-output-taken-for-new.md)
- [An output inside the state folder is deleted](storage-02-output-inside-state.md)
- [`--overwrite` discards the work of a job that runs on another machine](storage-03-running-job-overwritten.md)
- [`--overwrite` deletes inputs that lie in the output](storage-04-overwrite-deletes-input.md)
- [`--overwrite` deletes an archive behind a link](storage-05-overwrite-follows-link.md)
- [A job that outlives its state folder commits into the next job's log](storage-06-old-job-writes-into-new-state.md)
- [A host joined a launch of other inputs, and exited 0](storage-07-joiner-ignores-its-inputs.md)
- [A sync that fails with EROFS counts as a success](storage-08-fsync-erofs-ignored.md)
- [One failed look at a script made `--overwrite` discard all saved work](storage-09-unseen-script-discards-work.md)
- [A refused first start later deletes the whole state folder](storage-10-late-host-deletes-state.md)
- [`--serial --overwrite` deletes both outputs](storage-11-serial-overwrite-loses-both.md)
- [A gap in the log is filled in, and the job hangs](storage-12-missing-log-record-hangs.md)
- [`--overwrite` takes away files that the user keeps in the output](storage-13-overwrite-takes-users-file.md)
- [A user's folder is accepted as `--state`, and their `scratch/` is deleted](storage-14-users-folder-as-state.md)
- [An old grave blocks `--overwrite` for good](storage-15-stale-grave-blocks-overwrite.md)
- [Inputs of one size and date could change places unnoticed](storage-16-swapped-inputs-unnoticed.md)
- [Folders that the job makes above its output are not synced](storage-17-output-parents-not-synced.md)
- [What could not be read was taken to be absent](storage-errors-taken-for-absence.md)
- [`undo` does not bring back delivered folders](undo-leaves-delivered-folders.md)
- [`undo` could not take back the `--overwrite` of a finished job, and could take back an older one](undo-of-finished-job-refused.md)
- [Three small faults around `--overwrite` and `undo`](undo-small-faults.md)
- [`undo` in a copy put back a folder that the original had replaced](undo-takes-another-historys-shelf.md)
- [`verify` passed two delivered folders whose names were swapped](verify-passes-swapped-folders.md)
- [A later build stored other things under 4d26361e's numbers](upgrade-numbers-of-4d26361e.md)
- [Status 0 left a last copy in the state folder](last-copy-left-in-the-state-folder.md)
- [One failed call delivered a folder twice](failed-sync-delivers-a-folder-twice.md)
- [Folders that had been taken away were delivered again after a repair](taken-folder-returns-after-a-repair.md)
- [An upgrade alone had `--overwrite` discard a campaign](upgrade-discards-work-that-listed-tmp.md)
- [A variable of each host's profile had `--overwrite` discard all work at a resume](hosts-own-variable-bars-an-overwrite.md)
- [A new file in `/tmp` had `--overwrite` align all samples again](new-file-in-tmp-discards-alignments.md)
