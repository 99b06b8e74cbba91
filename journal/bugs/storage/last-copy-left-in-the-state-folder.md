# Status 0 left a last copy in the state folder

**Showed.** An `--overwrite` dropped an archived sample, and the quota ran out just after the rename. It exited 0 with no warning, so `logstep verify calls && rm -r calls.state` deleted the sample's only CRAM file.

**Found by.** An independent test, at 460e999b.

**Cause.** The old output waits in the state folder, where it fences late publishers, until the clean-up moves it into view. Every failure of that clean-up was taken to cost only space.

**Fix.** The move comes first, and needs no receipt. If it fails, so does the job, on every host and in every rerun, and the message says where the old output is. To put the trash beside the output instead would leave its marker there for good.

**Test.** `superseded::a_job_is_not_complete_while_a_last_copy_lies_in_its_state_folder`.

**Cost.** A job whose output is in place may exit 1. The same command then only makes the move.
