# A kill between the tracer's look and its wait was put down to an outsider

**Showed.** `outside_faults::and_so_is_one_that_it_kills_as_a_container_ends` failed once in CI. The kernel's kill of a program counted as one from outside, and so against no task.

**Found by.** CI, on a crowded machine.

**Cause.** The tracer first looks at what a thread has to report, since a dead one must be examined before it is reaped. If it saw a stop, and the thread was killed just then, its wait reaped the thread unexamined.

**Fix.** A stop is taken by a call that cannot reap, and that does not wait (`Tracee::take_stop`).

**Test.** `outside_faults::even_if_that_comes_as_the_tracer_turns_to_it`. By hand, 400 such tasks met it 19 to 30 times in each of three runs, and now never.

**Cost.** None.
