# A late host whose difference was excused exits 1 at the end

**Showed.** A host joined with another `$BASH_ENV`, was excused, and did its share. Once the output was there, it said that the job had changed.

**Found by.** A test on a crowded machine. Elsewhere the job had ended while that host was still excluded, which spares it the check.

**Cause.** A late host compares its plan with the launch's at the end. The excuse lies in the scratch folder, which is deleted as the output is published.

**Fix.** A note of each excuse that [is spent](../storage/new-state-excuse-hides-later-edits.md) stays beside the launch's plan. It counts for the hosts that were there before the output, and for no rerun.

**Test.** None now. It went with the excuses. A late host gets the job's variables instead: `variables::a_host_that_joins_late_works_with_the_jobs_variables`.

**Cost.** An empty file for each excuse.
