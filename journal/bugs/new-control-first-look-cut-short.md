# `--overwrite` is refused on a host whose log is hidden in the course of its first look

**Showed.** In the simulator, a mount came over the log for five seconds as a host started. It then exited 1, and told the user to give `--overwrite`, which they had.

**Cause.** It had read the last epoch's record, but not the seal. It checks the mount only if the log seems empty, and so took the seal, once that showed, for this run's.

**Open.** Ending every first look with that check mended this case, but hung another: a first host whose log stays hidden then never sees the heartbeat stand still,
and so never leaves the launch to the next. That was taken out. Such a host would first have to give way.

**Test.** `known_issues::seeds::a_host_whose_log_is_hidden_in_the_course_of_its_first_look_still_overwrites`.

**Cost.** That host takes no part. Nothing is lost, and the same command works.
