# Open

- [A resume fails if saved samples' reads are archived as it starts](archiving-at-a-launch-fails-a-resume.md)
- [A sample with a missing file held back everybody under `--keep-going`](keep-going-stops-at-missing-files.md)
- [Three steps still start from zero at each loss](leaders-last-steps-need-one-epoch.md)
- [The loss of one host discards the whole wave](loss-discards-a-whole-wave.md)
- [Rare false failures, exclusions and long waits in fresh seeds of the simulator](new-control-found-by-fresh-seeds.md)
- [Between steps, a Python script fails on faults that a step survives](new-python-gives-up-between-steps.md)
- [Compiled code refuses a global array, which is read-only](new-python-read-only-array-refused.md)
- [Work was saved in a folder that another account had put in the job's place](new-state-folder-swapped.md)
- [A `chmod` of a large file that a task has read takes `--trust-dates`](new-stream-large-file-in-doubt.md)
- [A short outage at a launch, or a new mount, ended the job](outage-at-launch-fails-the-job.md)
- [`--overwrite` discarded a suspended job's work](overwrite-takes-paused-job-for-dead.md)
- [A Python job cannot resume once `STATE/runs` is deleted](python-deleted-runs-bars-resume.md)
- [A script that points a link elsewhere between steps fails](python-moved-link-fails-job.md)
- [A Python job fails if its working folder's file system is mounted again](python-remount-fails-job.md)
- [A resume misses an edit of a file that the first launch has made](python-resume-misses-edit-of-its-own-file.md)
- [After a caught failure, every later step seems to fail](python-steps-after-a-caught-failure.md)
- [Finished reducers were not saved, whatever `--save-every` said](save-every-ignores-reducers.md)
- [Two needless refusals of a campaign that 0.1.0 began](upgrade-two-refusals-of-old-campaigns.md)
