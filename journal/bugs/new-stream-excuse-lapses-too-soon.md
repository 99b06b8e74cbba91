# A late host whose difference was excused exits 1 at the end

**Showed.** A host joined with another `$BASH_ENV`, was excused, and did its share. Once the output was there, it said that the job had changed.

**Found by.** A test on a crowded machine. Elsewhere the job had ended while that host was still excluded, which spares it the check.

**Cause.** A late host compares its plan with the launch's at the end. The excuse lies in the scratch folder, which is deleted as the output is published.

**Fix.** A note of each excuse that [is spent](new-state-excuse-hides-later-edits.md) stays beside the launch's plan. It counts for the hosts that were there before the output, and for no rerun.

**Test.** `streaming::a_late_host_whose_start_up_file_is_excused_exits_with_the_others_and_no_rerun_is_excused`.

**Cost.** An empty file for each excuse.
