# The way out for one harmless edit hid all later ones

**Showed.** A comment was added to a module of a finished `stream` job, and excused. A real edit followed, and the rerun exited 0 with the old output. So it was with touched lanes, and between resumes.
`--overwrite` deleted an excuse that had been given for that very run, and was refused for touched lanes even where the output had been deleted.

**Found by.** Testers of [the last fix](new-state-first-host-deletes-the-excuse.md).

**Cause.** An excuse named only its subject, so what it covered depended on when it happened to be deleted.

**Fix.** A check against saved work or a finished job offers an excuse whose name stands for the very difference: a setting's old and new values, or the lanes' new change times.
At a resume no host sees all lanes, so it stands for the launch whose listings the resume replaces. A tester then edited a lane before that resume had listed it, so it also covers only change times up to its own date.
That compares two file servers' clocks. If the lanes' is ahead, the next refusal offers another name.
The excuse for a whole subject remains for what keeps changing, and the refusal says that it covers later changes. All are spent in one place, before the rename that publishes, which fails if they cannot be.
One for a single difference still counts for that output's reruns, since a host may come just after another has published.
A doubt about lanes is raised only if nothing else has changed or been lost.

**Open.** If the lanes' clock is behind, an edit within that lag of the `mkdir`, and before the resume, still passes, if it keeps the lane's size, date and excerpts. Only the lanes' own server could date the excuse,
and the job may not write there. The comparison of dates is what was tried.

**Test.** `streaming::the_way_out_of_a_resume_covers_no_later_edit_unless_the_user_asks_for_that`, `large_files::the_way_out_for_a_touched_lane_covers_no_edit_after_the_resume`,
`publishing::an_excuse_is_spent_before_there_is_an_output` and the one before it, and the ends of the tests of a finished job's start-up file and lanes.
Expected to fail: `known_issues::inputs::the_way_out_for_a_touched_lane_covers_no_later_edit_on_a_server_whose_clock_lags`.

**Cost.** Each new `chmod` or edit takes a new `mkdir`, and a resume may take one for each earlier launch whose listings stand. An excused rerun of `call` still reads up to 512 MiB of each touched source.
A launch that is killed between spending and renaming needs its excuses given again.
