# A finished release passed, though `--reuse` named a correction that was not there

**Showed.** The correcting batch had not finished. `--reuse batch1b --overwrite` exited 0 with the other patient's genotypes.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** Any absent output was taken for one that had been reused and deleted.

**Fix.** Only those are excused that the output's recorded command names.

**Test.** `superseded::a_finished_job_does_not_pass_over_a_correction_that_is_not_there`.

**Cost.** None.
