# A locked file that the job did not need kept a bad block from being repaired

**Showed.** A part could not be read, and the read of another file in the state folder never returned. The job stalled in one epoch after another.

**Found by.** The author, on real processes.

**Cause.** To [tell damage from an outage](large-outputs-01-unreadable-file-blocks-job.md), the reader tries other files, and waited for each without limit.

**Fix.** A file that does not answer in 10 s counts as unreadable. So many of them are still an outage, which discards nothing.

**Test.** `unreadable::so_it_is_beside_a_locked_file_that_the_job_does_not_need`.

**Cost.** A thread for each of those reads. A bad block fails the job, as an outage does, while the reading of a byte takes over 10 s.
