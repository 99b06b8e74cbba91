# An upgrade alone had `--overwrite` discard a campaign

**Showed.** A command of `--each` had looked for a pattern in `/tmp` under 4d26361e. After the upgrade, the same command line discarded all saved tasks.

**Found by.** An independent test, at d7890a5b.

**Cause.** That release has not kept the listing, which bars a resume, and whatever did so was a reason to overwrite.

**Fix.** It is refused under `--overwrite` too, with the option that lets it go on. That is also said if `/tmp` had changed under its tasks, which gave "cannot read /tmp: unsupported".

**Test.** `tasks_that_have_listed_tmp_under_4d26361e_get_no_others_beside_them_without_the_users_word`, under `upgrades`.

**Cost.** Such a job needs `--assume-unchanged /tmp`, until a launch with that has saved work.
