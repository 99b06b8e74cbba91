# A thread that closed a file near the fork killed every worker

**Showed.** All attempts failed with "Bad file descriptor".

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** The descriptors were listed before the fork, while other threads still ran.

**Fix.** They are listed in the fork.

**Test.** `test_a_file_that_is_closed_just_before_the_fork_does_no_harm` in `python/tests/test_meaning.py`.

**Cost.** None.
