# The fence refused calls that change nothing, and missed `chattr`

**Found by** an independent test.

**Showed.** `rmdir -p` and `os.renames` within `$TMPDIR` failed their job, and so did `mv -n` onto a file that was there. `chattr` changed a file outside the fence with status 0.

**Cause.** Every `rmdir` and every rename counted as a change, though the kernel would have refused these. No `ioctl` was stopped.

**Fix.** A folder that is in use gives `ENOTEMPTY`, and a rename that may not replace its target is a change only if the name is free. The requests of `ioctl` that change a file which is open for reading are stopped.

**Tests.** New rows in `fence::ordinary_tools_give_what_they_give_without_a_fence` and `fence::any_other_change_fails_the_task_by_name_before_it_happens`.

**Cost.** None that shows. A file system's own requests, such as Lustre's, are still not stopped.
