# A short outage under a lone host's reducers failed the job

**Showed.** A lone host's reducer was killed five times from outside, and was blamed. By the code, a disk that was full for three epochs did the same.

**Found by.** The test for [kills under a task](new-control-pauses-blame-a-sound-task.md).

**Cause.** So that it would not be blamed later, a lone host overwrote the origin of its reducers' failures. The next leader then took an outage for the work's own error.

**Fix.** That mark has a field of its own.

**Test.** `outside_faults::a_lone_hosts_reducers_outlast_a_full_disk`.

**Cost.** None.
