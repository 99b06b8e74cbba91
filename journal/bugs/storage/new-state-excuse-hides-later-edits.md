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

That left a hole: if the lanes' clock was behind, an edit within that lag of the `mkdir` passed.

**Closed** by [receipts](../../receipts.md). There is no excuse for an input, and no clock is compared. `--trust-dates` holds only for the command that has it, and renews no stamp, so a later
launch without it reads the file. `--assume-unchanged` has the file read, and keeps that checksum.

**Test.** `large_files::lanes_that_are_restored_from_tar_cost_no_saved_work_and_hide_no_later_edit`, `edits::dates_are_trusted_only_by_the_launch_that_is_told_to` and the one after it.

**Cost.** A file that is in doubt is read again.
