# Without `STATE/manifests`, an archived sample's only CRAM is deleted

**Showed.** A sample was done and archived, and a manifest was damaged. Dropping its row then swept its sound CRAM from the state folder.

**Found by.** An independent test of the fixes, at 6bf1aa77.

**Cause.** Only the manifest says which files are the sample's, and the guard took a manifest that it could not read for an empty one.

**Fix.** Its [spare](../storage/state-damaged-log-bars-saved-work.md) lies with its packs, so no one folder has both. If both are lost, the guard keeps every file that it may have named, in `OUT.replaced-*/unnamed` (`output/discarded/unnamed`).
A repair now keeps the files of any sample that was done, even if its reads are still there, since a purge may come a second later.

**Test.** `kept_folders::a_sample_outlives_the_loss_of_all_manifests`, and the one after it.

**Cost.** A link for each such file. Those have no names or checksums, so only the user removes them, and a small CRAM has to be cut out of its pack by hand.
