# `--each` kept the results of an old tool, or of an old pattern

**Showed.** A tool was corrected, and `--overwrite` exited 0 with the old results. That happened if they were made under `--unwatched`, had come by `--reuse`, or were of a program in `/usr/bin`, and in a copy of the project. A new match of `*.bed` in the working folder went unnoticed too, also by a resume, and so did one in `/tmp`.

**Found by.** Three independent tests.

**Cause.** Results had a rule of their own for whether their uses still stood. It took an empty list for "nothing has changed", made full paths relative, and dropped the listings of the working folder and of `/tmp`. And a finished job went by its table, which lacks the uses of reused results and the system's programs.

**Fix.** That rule is deleted. The `Examiner` that judges a resume judges each result's footprint (`inputs/used/footprint`). A result that was not watched says so, and counts as changed unless `--unwatched` is given again.
The footprint comes with the checksums of the system's programs that the command ran. `--overwrite` never takes a campaign with `--each` for unchanged, and holds each result against its own record.

**Test.** In `each`: `overwrite_takes_a_corrected_tool_however_the_old_results_have_come` and the five after it.

**Cost.** Such an `--overwrite` always repeats the stages after alignment, though it runs no command whose results stand. An update of a system's tool has its commands run again. One of a library or of the shell does not.
A command that lists `/tmp` is run again by an `--overwrite` that finds any new file there, or only some of the files that it has read there.

**What that fix broke.** An unchanged `--overwrite` was planned afresh, and so needed a deleted folder of `--reuse`. It now does without one if the old output has every sample as the sheet does (`an_unchanged_overwrite_needs_no_folder_that_the_finished_job_has_reused`).
And among samples `1` and `2`, `apps/tool-1.2` was hidden as another's name, and could not be found again in a folder that may not be listed. Names that the command itself has are now kept (`a_tool_that_it_names_is_found_again_in_a_folder_that_cannot_be_listed`).
[Some cases are open](../open/old-results-that-overwrite-keeps.md).
