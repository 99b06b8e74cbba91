# With a host lost, each later job of a script waited 95 s

**Showed.** Two hosts ran a script of several jobs, and one was lost. Five seconds of work took 101 s, where 0.2.0 took 37 s.

**Found by.** An independent test of the clients.

**Cause.** The lead waited `start_wait` for an answer at the next job, and again at its first step. Then the engine did.

**Fix.** Once no script has answered for that long, each further wait is 2 s, as between steps, until one answers.

**Test.** `test_a_later_job_waits_only_once_for_a_lost_host` in `python/tests/test_second_launch.py`.

**Cost.** None.
