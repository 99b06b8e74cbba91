# `--each` kept the results of an old tool, or of an old pattern

**Showed.** A tool was corrected, and `--overwrite` exited 0 with the old results. That happened if they were made under `--unwatched`, had come by `--reuse`, or were of a program in `/usr/bin`, and in a copy of the project. A new match of `*.bed` in the working folder went unnoticed too, also by a resume, and so did one in `/tmp`.

**Found by.** Three independent tests.

**Cause.** Results had a rule of their own for whether their uses still stood. It took an empty list for "nothing has changed", made full paths relative, and dropped the listings of the working folder and of `/tmp`. And a finished job went by its table, which lacks the uses of reused results and the system's programs.

**Fix.** That rule is deleted. The `Examiner` that judges a resume judges each result's footprint (`inputs/used/footprint`). A result that was not watched says so, and counts as changed unless `--unwatched` is given again.
The footprint comes with the checksums of the system's programs that the command ran. `--overwrite` never takes a campaign with `--each` for unchanged, and holds each result against its own record.

**Test.** In `each`: `overwrite_takes_a_corrected_tool_however_the_old_results_have_come` and the five after it.

**Cost.** Such an `--overwrite` always repeats the stages after alignment, though it runs no command whose results stand. An update of a system's tool has its commands run again. One of a library or of the shell does not.
A command that lists `/tmp` is run again by an `--overwrite` that finds any new file there.
