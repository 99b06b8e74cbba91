# `--serial` called a sample from the lanes that an unfinished job had let go

**Showed.** An unfinished job had saved a sample, and one of its two lanes was archived. `--serial` with the same output called it from 200 of its 5,560 reads, with status 0.

**Found by.** An independent test of the fixes.

**Cause.** The reference run looked at the state folder only if that had a finished job.

**Fix.** It is held against the saved work as `--overwrite` is (`lost_inputs::check_beside_unfinished_job`).

**Test.** `hidden_folder::a_serial_run_calls_no_sample_from_less_than_an_unfinished_job_has_saved`.

**Cost.** None.
