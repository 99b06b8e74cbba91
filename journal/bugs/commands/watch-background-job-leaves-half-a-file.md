# A background job or a daemon left half a file

**Found by** an independent test, from the journal's list of weakened tests.

**Showed.** `tool >$LOGSTEP_OUT/f & wait` published 5 rows of 10 when the tool failed. A daemon thread that wrote in `logstep.out()` was killed with its worker, and its files had 2 rows of 20. Both ended with status 0.

**Cause.** A bare `wait` gives 0, and only a pipeline's stages were judged. Daemons could always stay.

**Fix.** The command's text marks its background jobs, and the watcher knows which processes have written a file. Such a job's failure fails the attempt, unless `wait` is given its id, `-n` or a `%` name.
A worker waits for a daemon that has written in the call's folder or holds a path there, as for any other thread. One that waits on a `queue.Queue`, or is a pool's, is idle.

**Tests.** `failed_writes::a_background_job_that_writes_a_file_and_fails_fails_its_task`, and the daemons in `test_left_running.py`.

**Cost.** `wait` is a function in the command's shell. A daemon that writes there for ever fails its step after 10 s. A script that the command runs must still check its own jobs.
