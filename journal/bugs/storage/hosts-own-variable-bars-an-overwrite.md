# A variable of each host's profile had `--overwrite` discard all work at a resume

**Showed.** Each host set `NODE_IP`, which no command named. On two hosts the resume was always refused, and on five it discarded all saved work.

**Found by.** An independent test.

**Cause.** The job keeps its planner's variables, and each host took its own value for the user's change.

**Fix.** The hosts of the launch that begins the work note the names in which they differ from the planner (`used/variables`). Those are no reason to overwrite. Leaving the verdict to the planner would not do, since the next may be another host.

**Test.** `variables::nor_does_overwrite_take_their_difference_for_a_change`.

**Cost.** Each node of a watched job reads two small files as it starts. A real change of such a variable gets only a warning. A job that began on one host cannot tell, and still starts again on another.
