# A late host whose difference was excused exits 1 at the end

**Showed.** A host joined with another `$BASH_ENV`, was excused, and did its share. Once the output was there, it said that the job had changed.

**Found by.** A test on a crowded machine. Elsewhere the job had ended while that host was still excluded, which spares it the check.

**Cause.** A late host compares its plan with the launch's at the end. The excuse lies in the scratch folder, which is deleted as the output is published.

**Open.** To keep the excuse would hide later edits from a rerun. To leave such settings out of a member's check would pass a host that was never excused, and has done no task.
The launch should record which excuses were in force at its end. That has not been tried.

**Test.** Expected to fail: `known_issues::stream::a_late_host_whose_start_up_file_is_excused_exits_with_the_others`.

**Cost.** None.
