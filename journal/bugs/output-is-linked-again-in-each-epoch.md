# Each epoch links all files of the output again

**Showed.** A node was killed as the last file was being linked, and the next epoch linked them all again.

**Found by.** A review.

**Cause.** Each epoch fills a staging folder of its own, which is what fences earlier ones. So the merging of notes, `Job::finish`, and about ten requests for each file must all fit in one epoch.
The nodes share those requests, except that the leader links joined files by itself. By estimate that takes seconds for a campaign's 5,000 files, and minutes for 100,000 samples with `--cram --gvcf`.

**Open.** A later epoch would have to take over the folder, by a rename, and allow for late links and late lists in it. That changes the fencing, and has not been tried.

**Test.** Expected to fail: `known_issues::output::a_later_epoch_does_not_link_all_files_again`.
