# After a kill between the seal and the rename, an edit takes `--overwrite`

**Showed.** All hosts were killed just after the seal. There was no output, and yet a new order of the sheet was refused without `--overwrite`.

**Found by.** An independent test, before 96c0ee4b.

**Cause.** The seal finishes the job, and any host that wakes may still publish it.

**Fix.** `status` says that such a job is finished, and awaits its rename.

**Open.** Withdrawing a sound seal was weighed, and not built. A mistyped command without `--overwrite` would then undo a finished output.

**Test.** Expected to fail: `known_issues::saved::a_job_that_was_killed_before_its_rename_takes_an_edit_as_an_unfinished_one_does`.

**Cost.** `call --overwrite` aligns nothing again. A job of your own commands maps again.
