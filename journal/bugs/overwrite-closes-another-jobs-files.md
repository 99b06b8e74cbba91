# `--overwrite` closed files of another output

**Showed.** A withdrawn patient's CRAM had mode 600. The next release gave that mode to a new patient's CRAM, also in the batch that it was reused from, and in its delivered folder.

**Found by.** An independent test of the operator's tools.

**Cause.** A file of a new name is closed like any old one whose name is gone, since it may hold the same data. That was also done to hard links.

**Fix.** A file that is already published elsewhere is spared that rule (`output/access.rs`). If it came from the old output, it is the closed file itself. A renamed sample's delivery [is closed by its own rule](access-renamed-folder-is-open.md).

**Open.** The job's own new delivery passes for such a publication. So if a sample is renamed by the run that first delivers it, its closed CRAM is open again, as in 0.2.0.
`access::closed_data_stays_closed_under_a_new_name_that_is_delivered_for_the_first_time` is expected to fail.

**Test.** `access::a_withdrawn_samples_closed_file_closes_none_of_another_job`.

**Cost.** None.
