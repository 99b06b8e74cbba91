# In a container, a new output got its folder's former group

**Showed.** An output was replaced, and later moved away. Its folder was given to another group. The next job, in a container and under umask 007, made an output that the former group could read, and the new one could not.

**Found by.** The author of [access in containers](../../containers-and-acls.md), who left it open.

**Cause.** `STATE/out` inherits the real group as it is made, and outlives a job that has replaced an output. In a container both groups look alike.

**Fix.** If no output is in place, and that folder has only the emptied trash folders of earlier jobs, it is made afresh, with the same trash folders (`planning/work_access`).

**Test.** `containers::a_new_output_gets_its_folders_present_group_after_an_earlier_overwrite`.

**Cost.** A few requests as such a job is planned. A job that is unfinished keeps the group that it began with.
