# A planner with a wrong mount ends a sound host that is paused

**Showed.** In the simulator, one host of two lost the mount of `plans` as it planned a launch with `--overwrite`, while the other was
paused. Both exited 1, with the first one's wrong mount as the cause.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host that cannot plan, and sees no other that can, sends its refusal over every link.

**Fix.** If the cause is a wrong mount of the state folder, which is surely its own, it ends alone.

**Test.** Seed 39 of the simulator, when it was found, and `membership::tests::a_host_that_cannot_launch_ends_no_other`.

**Cost.** If fewer hosts than may try all have a wrong mount, each finds that out for itself.
