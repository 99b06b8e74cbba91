# Two files with no newline changed places unnoticed

**Showed.** With `--task-lines`, the old output was kept after two such files were swapped.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** They have no task of their own, so both had the same place among the tasks.

**Fix.** The version of such a file names the file before it.

**Test.** `files_within_one_line_cannot_change_places_unnoticed` in `jobs/stream`.

**Cost.** None.
