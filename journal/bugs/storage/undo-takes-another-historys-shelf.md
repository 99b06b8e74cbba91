# `undo` in a copy put back a folder that the original had replaced

**Showed.** A project was copied, and the original corrected a delivered sample. In the copy an `--overwrite` failed, and was undone. The delivered folder then held the mixed-up person's CRAM again, with status 0. A restored project did the same.

**Found by.** An independent test of the operator's tools.

**Cause.** A shelf in `DIR/_replaced` was named by log and epoch, and those come again in a copy.

**Fix.** The name also has the launch's random id (`Tag::shelf_name`).

**Test.** `last_copy::undo_in_a_restored_project_brings_back_no_folder_that_another_history_has_replaced`.

**Cost.** None.
