# A lock that a thread held at the fork stayed held in every worker

**Showed.** The step hung.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** A fork has the lock's state, but not the thread that would release it.

**Fix.** The script takes every lock that the step can reach, forks, and releases them on both sides. If it cannot
within 10 s, the step is refused and names the variable.

**Test.** `test_a_lock_that_a_thread_holds_is_free_in_the_workers` in `python/tests/test_meaning.py`.

**Cost.** A step waits for such a lock.
