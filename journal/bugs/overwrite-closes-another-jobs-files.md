# `--overwrite` closed files of another output

**Showed.** A withdrawn patient's CRAM had mode 600. The next release gave that mode to a new patient's CRAM, also in the batch that it was reused from, and in its delivered folder.

**Found by.** An independent test of the operator's tools.

**Cause.** A file of a new name is closed like any old one whose name is gone, since it may hold the same data. That was also done to hard links.

**Fix.** A file that is already published elsewhere is spared that rule (`output/access.rs`). If it came from the old output, it is the closed file itself. A renamed sample's delivery [is closed by its own rule](access-renamed-folder-is-open.md).

**Test.** `access::a_withdrawn_samples_closed_file_closes_none_of_another_job`.

**Cost.** None.
