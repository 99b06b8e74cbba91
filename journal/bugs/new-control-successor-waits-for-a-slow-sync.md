# A sound host can be excluded when storage is slow for all

**Showed.** In one seed of 3,000 (1027, at b8ec584), a sound host was excluded for slow storage. The answer was right.

**Cause.** Not proven. By the trace, it had been overtaken as a planner, and its log thread was still in a sync that took 12 s on every
host. The leader died just then, and this host was passed over as its successor.

**Open.** No fix has been tried. The host returns after its trial.

**Test.** None yet: every change to the engine gives a seed another course.

**Cost.** None.
