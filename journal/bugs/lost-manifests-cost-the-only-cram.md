# Without `STATE/manifests`, an archived sample's only CRAM is deleted

**Showed.** A sample was done and archived, and a manifest was damaged. Dropping its row then swept its sound CRAM from the state folder.

**Found by.** An independent test of the fixes, at 6bf1aa77.

**Cause.** Only the manifest says which files are the sample's.

**Fix.** Such a manifest has [a spare](state-damaged-log-bars-saved-work.md).

**Open.** If the whole folder is deleted, the spares go too. Files that no manifest names look like those of failed attempts, and a small CRAM lies within a pack. Keeping the spares in another folder was not tried.

**Test.** `spares::a_campaign_keeps_the_samples_whose_reads_are_gone`. Expected to fail: `known_issues::campaigns::a_sample_outlives_the_loss_of_all_manifests`.
