# A running host's wrong mount can still fail the job for all

**Showed.** In 2 of 5,000 seeds of the simulator, both hosts of a job exited 1 with the error of one. In one, the mount of `out` in the state folder was
wrong for 140 ms at the job's end. In the other, both hosts had a wrong mount, each of another folder.

**Cause.** Not established. Probably, in the first, the mount is right again when it is checked, so that the error is taken for the job's.

**Open.** No fix was tried. No wrong answer was given.

**Test.** None yet: only the simulator's `BadMount` has shown it.

**Cost.** None.
