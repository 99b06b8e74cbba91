# A finished job is refused over the delivered folder of a former name

**Closed** by [pinned sheets](../../pinned-sheets.md): rows whose files are gone are refused, and the test that was expected to fail now passes. The rest of this page is as it was before that.

**Showed.** A sample that an unfinished job had delivered got a new name and other reads, with `--reuse DIR --deliver DIR`. Its old folder stayed in `DIR`, with a warning. Once the reads were archived, the same command with `--overwrite` was refused: the two folders "have evidence from different files".

**Found by.** `check/chores.py`, seed 550303.

**Cause.** A job reuses no folder that it has delivered itself, so its output does not record that one as compared. A rerun then weighs it, as a rival.

**Open.** No fix has been tried. Move the old folder away.

**Test.** `choice_of_evidence::a_finished_job_stands_beside_the_delivered_folder_of_a_name_that_it_has_corrected` is expected to fail.
