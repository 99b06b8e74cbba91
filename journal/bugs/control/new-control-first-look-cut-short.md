# `--overwrite` was refused on a host whose log is hidden in the course of its first look

**Showed.** In the simulator, a mount came over the log for five seconds as a host started. It then exited 1, and told the user to give `--overwrite`, which they had.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** It had read the last epoch's record, but not the seal. It checked the mount only if the log seemed empty, and so took the seal, once that showed, for this run's.

**Fix.** Every first look ends with that check. A host that fails it [leaves the launch to the next](new-control-first-host-cannot-read-the-log.md), until it can look again.

**Test.** `overwrite::a_host_whose_log_is_hidden_in_the_course_of_its_first_look_still_overwrites`.

**Cost.** One more request as each host starts.
