# Each epoch linked all files of the output again

**Showed.** A node was killed as the last file was being linked, and the next epoch linked them all again.

**Found by.** A review.

**Cause.** Each epoch filled a staging folder of its own. So the merging of notes, `Job::finish`, and about ten requests for each file all had to fit in one epoch.
By estimate that takes seconds for a campaign's 5,000 files, and minutes for 100,000 samples with `--cram --gvcf`.

**Fix.** The list of checksums is written before the links, and the leader then leaves a note with all that the seal needs. A later leader of the launch, if the saved work is the same, renames that folder to its own,
lists it, and has only the missing links made (`output/takeover.rs`). A node that wakes late can only make a link that is wanted, and the log fences the seal as before. A sweep spares the launch's latest folder.
It renames any other before it deletes it, so that a paused sweeper cannot empty a folder that has been taken over. A part that cannot be linked is copied beside the folder, so a name in it always stands for a whole file.

**Test.** `sealing::a_later_epoch_does_not_link_all_files_again` and `damage_to_a_folder_that_a_later_epoch_would_take_over_is_made_good`.

**Cost.** One note and one listing for each output. Each epoch still reads the manifests and lists the folder. One epoch, once, must last for the leader's merging of notes, `Job::finish` and its links to joined files.
