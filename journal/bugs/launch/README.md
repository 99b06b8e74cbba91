# Launching, planning, mounts and inputs

- [After an edit of many inputs, the advised rerun was refused](audit-stops-at-the-first-change.md)
- [A dry run's advice did not always end a spill](dry-run-advice-assumes-even-nodes.md)
- [`--dry-run` and `status` disagreed with the real run](dry-run-gives-another-verdict.md)
- [On GlusterFS, `STATE/receipts` got two ids](gluster-receipts-get-two-ids.md)
- [On GlusterFS, a launch with no fault hung](gluster-waiting-note-hangs-launch.md)
- [A file with no blocks was never checked, and Lustre's files on tape were recalled](inputs-file-without-blocks-unchecked.md)
- [A host whose reads give wrong bytes changes the answer](inputs-one-host-misreads.md)
- [Under srun or mpirun, one host that did not start failed the launch](known-07-one-host-does-not-start.md)
- [A resume dropped the lanes of a folder that had vanished](large-inputs-02-resume-drops-vanished-lanes.md)
- [A lost listing and a repaired file stopped the job for good](large-inputs-06-lost-listing-blocks-overwrite.md)
- [Each epoch begins the last check of the inputs again](last-check-of-inputs-restarts.md)
- [Hosts that had joined late exited minutes after the output](late-hosts-repeat-a-long-check.md)
- [The output was published in one host's private folder](mounts-01-output-on-a-private-mount.md)
- [`call` lost the lanes that one host could not see](mounts-02-listing-misses-a-mount.md)
- [`stream` lost the files that the planning host could not see](mounts-03-plan-misses-a-mount.md)
- [Commands missed their shared files while a mount was gone](mounts-04-shared-files-lost-with-the-mount.md)
- [One or two hosts with a wrong view ended the launch for all](mounts-07-few-bad-hosts-end-the-launch.md)
- [A host without the state's mount ran a job of its own](mounts-09-private-state-runs-its-own-job.md)
- [A host whose log was hidden exited instead of being excluded](mounts-11-hidden-log-ends-a-host.md)
- [A sealed folder that is deleted loses the job](mounts-11-sealed-folder-deleted.md)
- [Inputs were left out if most of the hosts that were asked lacked their mount](new-launch-all-who-are-asked-lack-a-mount.md)
- [`campaign.sbatch` was not requeued if its own host crashed](new-launch-batch-host-crash.md)
- [`campaign.sbatch` fails if one host has, though the others finish](new-launch-batch-job-fails-for-one-host.md)
- [`campaign.sbatch` exited 0 with the earlier command's output](new-launch-batch-script-takes-an-earlier-seal.md)
- [The census never had a count from the leader's own host](new-launch-census-cannot-ask-the-leader.md)
- [A changed command took over a job that ran on another machine](new-launch-changed-command-takes-over.md)
- [Files that come and go in an input folder pass for a difference of mounts](new-launch-changing-folder-makes-a-dispute.md)
- [A host exited 0 on the word of others, though it could see that the job was another](new-launch-complete-on-hearsay.md)
- [A count of the inputs ended at the first thing that planning would refuse](new-launch-count-stops-at-a-refusal.md)
- [A count walked every path through folders that link to each other](new-launch-count-walks-every-loop.md)
- [A launch that stopped because the hosts saw different files was forgotten](new-launch-dispute-forgotten.md)
- [A rerun took the refusal of the run before it](new-launch-earlier-refusal-serves-a-rerun.md)
- [An excluded host that came late exited 0 though a lane had changed](new-launch-excluded-host-skips-the-lanes.md)
- [The census left out the leader's table of mounts in a tie](new-launch-first-table-is-not-counted-in-a-tie.md)
- [A planner whose first writes hung held up the launch for good](new-launch-first-writes-hang.md)
- [The guard of a killed host deleted whatever was in a folder of the right name](new-launch-guard-deletes-a-planted-folder.md)
- [`stream` could not wait for bash if its parent ignored `SIGCHLD`](new-launch-ignored-sigchld.md)
- [In the shell of `srun -n 2 --pty bash`, a command waited five minutes and failed](new-launch-interactive-srun-shell.md)
- [The last member's own fault ended the launch for hosts that were outside it](new-launch-last-member-fails-for-all.md)
- [A late host exited 1 from a complete job, if it could not read the plans just then](new-launch-late-host-fails-at-the-end.md)
- [Each host writes a folder of links in its own `/tmp`](new-launch-links-in-tmp.md)
- [A host that missed its mount for a second is never heard](new-launch-mended-host-is-never-heard.md)
- [A host checked a finished job's inputs again, while another was doing so](new-launch-needless-third-opinion.md)
- [A host that saw a copy of the state folder resumed the job there](new-launch-on-a-copy-of-the-state.md)
- [One slow host with mounts of its own held up every listing](new-launch-one-host-sets-the-pace-of-listing.md)
- [One host's wrong mount ended the launch for hosts that were paused or held up](new-launch-one-wrong-mount-ends-paused-hosts.md)
- [The output was made just as the host that it had waited for was let in](new-launch-output-outruns-the-joiner.md)
- [The only host with a mount was outvoted, unless it found a larger number of files](new-launch-outvoted-by-count.md)
- [A passing error of storage made all hosts refuse `--overwrite`](new-launch-passing-error-blocks-overwrite.md)
- [A planner that had been cut off waited long after the job was complete](new-launch-planner-outwaits-the-job.md)
- [A rerun blamed the mounts for a log whose first records were purged](new-launch-purged-log-blames-mounts.md)
- [A lone survivor was refused, where clients make up their own inode numbers](new-launch-remount-taken-for-a-copy.md)
- [A finished job was taken to be up to date, if the host that checked it could not see the change](new-launch-rerun-passed-by-a-blind-host.md)
- [A host that lacks some inputs of a finished job exits 1, though the others exit 0](new-launch-rerun-refused-on-one-host.md)
- [One host of two whose writes hang held up the listing](new-launch-second-lister-cannot-write.md)
- [An input that was also shared failed the rerun of a finished job](new-launch-shared-input-fails-a-rerun.md)
- [A host with new mounts passed for heard if a listing was slow](new-launch-slow-listing-hides-new-mounts.md)
- [More ways in which the only host with a mount is not heard](new-launch-sound-host-is-not-heard.md)
- [A host takes the pass of a rerun that it had no part in](new-launch-stale-pass.md)
- [Another account can stop a minority of the hosts as they start](new-launch-stranger-stops-a-minority.md)
- [A task that is killed as it starts keeps its host's other tasks waiting](new-launch-task-killed-at-its-start.md)
- [A `touch` between two hosts' listings stops the launch](new-launch-touch-between-two-listings.md)
- [The trial of a host that lacked inputs did not tell whether it was mended](new-launch-trial-ignores-lanes.md)
- [`--overwrite` gave the earlier output, if a launcher's hosts had one name and one had been lost](new-launcher-hosts-of-one-name-seem-absent.md)
- [A late host's call wiped out the list of the hosts that had met](new-launcher-late-host-replaces-list.md)
- [A task that waited for its host's first could not be stopped](new-launcher-waiting-task-ignores-stop.md)
- [A short outage at a launch, or a new mount, ended the job](outage-at-launch-fails-the-job.md)
- [Each planning host went through the receipts from the start](planning-reviews-receipts-from-zero.md)
- [A finished release got different verdicts after a partial purge](rerun-after-partial-purge.md)
- [A host without the reads' mount exited 0 over a stale output](rerun-blind-host-passes-stale-output.md)
- [A finished job whose lanes are gone fails its rerun](rerun-fails-with-lanes-gone.md)
- [A host that restarted as an `--overwrite` ended was told that the job had changed](rerun-judges-the-replaced-output.md)
- [A rerun never wrote a `provenance.json` that had had no room](rerun-leaves-provenance-missing.md)
- [A finished job is called running, on several hosts](rerun-on-several-hosts-called-running.md)
- [A rerun passes an output that was edited](rerun-passes-an-edited-output.md)
- [A rerun passes an output with shards of an earlier one](rerun-passes-stale-shards.md)
- [A finished job is refused over the delivered folder of a former name](rerun-refused-for-a-stray-delivered-folder.md)
- [`--assume-unchanged` had to be given again if its launch saved nothing](resume-assume-unchanged-forgotten.md)
- [A new work folder, or a move with absolute paths, cost a campaign all its work](resume-new-paths-cost-all-work.md)
- [Dead links barred the resume of a saved sample](resume-refused-for-dead-links.md)
- [A host whose reads hung held up a review for seven minutes](review-waits-for-a-hung-host.md)
- [Two of a user's MPICH launches on one host failed each other](two-mpich-launches-on-one-host.md)
- [On FUSE, an edit that kept a file's size and date was never seen](edit-on-fuse-goes-unseen.md)
- [`campaign.sbatch` barred its own resume](batch-scripts-file-bars-its-resume.md)
