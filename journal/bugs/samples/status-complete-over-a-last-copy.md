# `status` said "complete" while a last copy lay in the state folder

**Showed.** An `--overwrite` was killed just after its output appeared. The state folder was then deleted, with the old output in it.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** The old output is judged in its trash folder, which `status` did not look at. A subfolder without write permission could never be moved from there.

**Fix.** Such a job is stopped, or running, until the trash is empty. Its owner's right to write is restored before a move.

**Test.** `superseded::a_job_is_not_complete_while_a_last_copy_lies_in_its_state_folder`.

**Cost.** One more look-up in `status`.
