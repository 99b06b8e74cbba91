# A background job or a daemon left half a file

**Found by** an independent test, from the journal's list of weakened tests.

**Showed.** `tool >$LOGSTEP_OUT/f & wait` published 5 rows of 10 when the tool failed. A daemon thread that wrote in `logstep.out()` was killed with its worker, and its files had 2 rows of 20. Both ended with status 0.

**Cause.** A bare `wait` gives 0, and only a pipeline's stages were judged. Daemons could always stay.

**Fix.** The command's text marks its background jobs, and the watcher knows which processes have written a file. Such a job's failure fails the attempt, unless a `wait` has returned that failure.
A worker waits for a daemon that has written in the call's folder or holds a path there, as for any other thread. One that is a pool's is idle, and so is one that waits on a queue, an event loop with nothing else to do, and a process that waits for input with no file open there.

**The first fix** was wrong both ways, as another independent test found.

- It excused every argument of `wait $a $b`, which returns only the last status, and all jobs for good after one `wait -n`. It missed a subshell that had only inherited its file, and a `timeout`, which signals its own group.
- It failed `( tool >$f; [ ! -s $f ] && rm $f ) &`. To excuse every subshell's status 1 would have excused `exit 1` too, so `jobs/stream/endings` finds such tests in the text. It also failed Python for a FIFO whose reader had had enough.
- It knew no idle daemon but a thread at a `queue.Queue`.

**Tests.** `failed_writes::a_background_job_that_writes_a_file_and_fails_fails_its_task`, the three tests after it, and the daemons in `test_left_running.py`.

**Cost.** `wait` is a function in the command's shell. A daemon that writes there for ever fails its step after 10 s. A script that the command runs must still check its own jobs. A `wait` whose status the text plainly drops excuses nothing, but a text that has `$?` anywhere is taken to look at it.
A job that ends in such a test still fails if its text also has `exit`, `return` or `false`: write `if`. A daemon that has written there counts as at work while it polls a `SimpleQueue` with a timeout, or its event loop has a timer.
