# A sample that was reused under a new name is not recognised after a move

**Showed.** `--reuse` took a sample under a new name, and the job finished. The project was then moved whole. The same command exited 1, and said that a lane is now in the place of the old evidence. The output was untouched. 0.1.0 refuses any move.

**Found by** the independent check, in three runs of three.

**To make the input.** Call a cohort to `old`. Change one sample's name in the sheet, and call it to `out` with `--reuse old`. Rename the project's folder, and run the second command again there.

**Cause.** After a move, a reused sample is found by its name.

**Fix.** Evidence is also a candidate if its sheet spelt the sample's files alike. Two projects may well both have an `R1.fq.gz`, so it is then taken only if the files are there, and hold what they did.

**Test.** `reuse::a_renamed_sample_is_still_recognised_once_the_project_has_moved`.
