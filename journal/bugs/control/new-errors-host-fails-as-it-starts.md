# A host that cannot write as it starts exits 1, though the others finish

**Showed.** A host whose syncs gave `EIO` exited at once. So did one over whose log a copy was mounted just before it
wrote the launch's record. Under `srun`, that one status fails the step.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Every host had to be able to make the state folder and the secret, and to sync them, though one is enough. A
hidden log was put up with only by a host that had a link to a member, and before a launch there is none.

**Fix.** A host of several that cannot make those tries again for 30 s, and so finds what another has made. It leaves
the sync to the others. One whose log is hidden leaves the launch to any other that is fit, and is excluded from it.

**Test.** `sick_hosts::a_host_that_can_sync_nothing_from_the_start_exits_with_the_others`, and
`mounts::a_host_whose_log_is_hidden_as_it_is_about_to_launch_leaves_that_to_another`.

**Cost.** If no host can write, they say so 30 s later. A host that [cannot use the log at its first
look](new-errors-first-look-fails.md) still exits.
