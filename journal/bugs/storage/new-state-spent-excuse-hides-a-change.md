# An excuse that was spent on another job hides the same change from that one

**Showed.** A change of `$BASH_ENV`'s file was excused, and undone. `--overwrite` then published another job. The very same change passed its rerun, with status 0.

**Found by.** A tester of the fix that caused it, which lets a late host of a rerun go by an excuse that a quicker one has spent.

**Cause.** An excuse is named by the old and the new value, and counts for the output on which it was spent, though that never needed it.

**Was left open.** No fix has been tried. Its name could include the launch that it was given for.

**Cost.** None.

**Closed** by [watching the commands' processes](../../watching-jobs.md). There are no excuses in the state folder any more: `--assume-unchanged` holds for the command that has it. The test is `used_files::the_users_word_covers_no_later_edit`.
