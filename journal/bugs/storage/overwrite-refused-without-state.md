# Without its state folder, a cohort could not be overwritten

**Showed.** Our recipe for a withdrawal deletes the state folder. After that, `--overwrite` said that the output was not this job's, so a workflow's rule was stuck.

**Found by.** An independent test of the operator's tools, at c0dd2313.

**Cause.** Only the log knew the old output.

**Fix.** If the state folder is the usual one beside the output, and is empty, `call --overwrite` adopts any output of `call` (`History::adopt_output`), as `--serial` does. It must have its manifest, and no unfinished job's hidden folder beside it. The [guard](../../last-copy.md) keeps it unless the new one has all its samples.

An independent test of this fix found the old output left in the state folder, if the run was killed after its rename and then replaced. Its trash folder has another log's id, and is now emptied all the same.

**Test.** `last_copy::such_an_output_comes_into_view_though_its_replacement_is_killed_and_replaced`. `last_copy::a_second_patient_is_withdrawn_in_place_once_the_state_folder_has_been_deleted`.

**Cost.** `undo` does not take that run back, though the old output stays until the new one is complete.
