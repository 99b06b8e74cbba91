# A resume fails if saved samples' reads are archived as it starts

**Showed.** An archiver moved the reads of delivered samples away while the job was resumed. It ended with "cannot read", and status 1. The next run succeeded, and no work was lost. 0.2.0 does the same.

**Found by.** An independent test of the operator's tools.

**Cause.** A launch freezes the names, and lists each source again later. A frozen name that is gone counts as a missing file, so that no host without a mount takes reads for archived.

**Open.** No fix has been built. To keep the saved listing whenever all its files are gone would pass over a new or changed lane that only this host cannot see. Run the command again, or pause the archiver until the sources are listed.

**Test.** `superseded::the_reads_of_a_saved_sample_may_be_archived_as_a_resume_starts` is expected to fail.
