# Two listers with a wrong mount failed the job on the sound third

**Showed.** Two hosts of three had another file system over a folder in `listings`. All exited 1 with their error.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A failure to list counts against the votes, since the inputs may be bad. These two arrived before their hosts' resignations took effect.

**Fix.** A node does not report a listing that has failed for a wrong mount of the state folder. Its host resigns, and the next epoch asks again.

**Test.** `listing::two_listers_with_a_wrong_mount_do_not_fail_the_third`.

**Cost.** None.
