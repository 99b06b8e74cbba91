# An output with its own project quota failed `--overwrite` after all the work

**Showed.** On XFS, renaming the old output aside gave `EXDEV`, and the message blamed the host's mounts. Nothing was lost.

**Found by** an independent test.

**Cause.** Planning tried a rename only into the output's parent. XFS renames no folder into one of another project, even within that parent.

**Fix.** A launch that would replace an output first compares the two projects, and refuses with the remedy. A trial rename from inside the old output would have had to write in it.
An empty folder in the output's place is still replaced, and its project with it.

**Test.** `places::an_output_with_a_project_quota_of_its_own_is_refused_before_any_work`.

**Cost.** Two calls for each such launch.
