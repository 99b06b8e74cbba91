# A damaged copy of a shared file, or a swept link, changed the answer

**Showed.** A bit of the state folder's copy was flipped, or the host's `/tmp` was emptied. awk took what it found, and the job exited 0.

**Found by.** An independent test.

**Cause.** Nothing looked at `$LOGSTEP_SHARED` after loading.

**Fix.** An attempt counts only if each name is still there, and each copy equals the file in memory. A link that has gone is not made again.

**Test.** `two_versions::a_shared_file_that_is_damaged_or_swept_away_as_the_job_runs_gives_no_output`.

**Cost.** Each attempt sums both, for files of up to 16 MiB. The launch does not mend them: a rerun does.
