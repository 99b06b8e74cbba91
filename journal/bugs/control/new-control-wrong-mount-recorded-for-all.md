# A running host's wrong mount failed the job for all

**Showed.** In 2 of 5,000 seeds of the simulator, both hosts of a job exited 1 with the error of one. In one, the mount of `out` in the state folder was
wrong for 140 ms at the job's end. In the other, both hosts had a wrong mount, each of another folder.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** By reading, since those seeds no longer take that course. A mount that is right again when it is checked leaves only a "not found", which the
leader took for the job's error. And once one host of two has resigned, the failure of the other was passed on to it.

**Fix.** A leader [hands over](new-errors-leader-cannot-use-one-folder.md) after any error that a mount can give, and a last member's failure
[ends no other host](../launch/new-launch-last-member-fails-for-all.md).

**Test.** The case of `ENOENT` in `sick_hosts::a_leader_that_alone_cannot_use_one_file_leaves_the_job_to_another`, and the simulator's `BadMount`.

**Cost.** See those pages.
