# Wrong mounts on both members ended an excluded host too

**Showed.** Two members each had a wrong mount for a few seconds. The job failed on all three hosts, though the third was about to pass its trial.

**Found by** the author, in the simulator.

**Cause.** A save or a step had failed on every member, which the leader took for the job's error.

**Fix.** An error that comes of a wrong mount says nothing of the work. The hosts resign, and the last one's failure ends no other.

**Test.** `health::tests::wrong_mounts_on_every_member_do_not_fail_the_job_unless_there_is_only_one`.

**Cost.** None.
