# `--overwrite` closed files of another output

**Showed.** A withdrawn patient's CRAM had mode 600. The next release gave that mode to a new patient's CRAM, also in the batch that it was reused from, and in its delivered folder.

**Found by.** An independent test of the operator's tools.

**Cause.** A file of a new name is closed like any old one whose name is gone, since it may hold the same data. That was also done to hard links.

**Fix.** A file that is already published elsewhere is spared that rule (`output/access.rs`). If it came from the old output, it is the closed file itself. A renamed sample's delivery [is closed by its own rule](../access/access-renamed-folder-is-open.md).

A file that would be closed like the one it replaces is copied, and not linked (`output/linked`).

The job's own first delivery also passed for such a publication, so a renamed sample's closed CRAM was open again. Each file of such a parcel is now closed like the one that it was in the old output.

**Test.** `access::a_withdrawn_samples_closed_file_closes_none_of_another_job`, and the two after it.

**Cost.** An output whose files are private copies the open ones that it reuses. Under `--deliver`, planning reads the old output's manifest once more.
