# Old results that `--overwrite` keeps, and one that it does not

**Showed.**

| What happens | Cause | The way round |
| --- | --- | --- |
| A program in `/usr/bin` is updated while a job with `--each` is unfinished. `--overwrite` ends with results of both versions, and status 0 | Saved samples are not finished again, so their records are not compared (`planning/overwrite`) | Run `--overwrite` once more when it has finished |
| The same happens beside results that 4d26361e has made, and so it does if their command has listed `/tmp` or `/var/tmp` and that has other files now | Their records have neither the programs' checksums nor such listings (`campaign/each/used`) | Change the command's text, as by adding `# v2` |
| A delivered folder keeps 4d26361e's reading of a gVCF, with a warning | It is written once | Move it away, and give `--overwrite` |
| A script uses `apps/tool-1.2`, another sample is called `1`, and `apps` cannot be listed. Each `--overwrite` runs the command again, or is refused over its delivered folder | The record hides that name, and only a listing could find it again (`inputs/used/footprint`) | Name the tool in the command |

**Found by.** An independent test.

**Open.** No fix has been built. To finish saved samples again under each `--overwrite` would mend the first row. But a workflow that always gives that option would then lose all later stages at each resume, and might never end. Planning has to compare the programs instead.
To count the second row's results as changed would run every command of an upgraded campaign again. To keep the last row's name would show other patients' names from just the folders that are closed to hide them.

**Test.** Expected to fail, for the first row: `known_issues::workflows::overwrite_takes_a_new_program_of_the_systems_while_the_job_is_unfinished`.
