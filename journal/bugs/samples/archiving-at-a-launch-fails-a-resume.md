# A resume failed if saved samples' reads are archived as it starts

**Showed.** An archiver moved the reads of delivered samples away while the job was resumed. It ended with "cannot read", and status 1. The next run succeeded, and no work was lost. 0.2.0 does the same.

**Found by.** An independent test of the operator's tools.

**Cause.** A launch freezes the names, and lists each source again later. A frozen name that is gone counts as a missing file, so that no host without a mount takes reads for archived.

**Fix.** The saved listing stands if the frozen names are exactly its files, and all of those are gone (`Job::has_lost_just`). A new lane is among the frozen names, so it still fails the launch,
and a changed one has been found by the review of receipts as the launch was planned. Rows without a pattern always went that way.

**Not built.** To keep the saved listing whenever all its files are gone would pass over a new lane that only this host cannot see.

**Test.** `superseded::the_reads_of_a_saved_sample_may_be_archived_as_a_resume_starts`, and the one after it.

**Cost.** None, unless such a listing fails. A sample that has lost only some of its files is refused, as it is at any other time.
