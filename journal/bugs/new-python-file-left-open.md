# What functions wrote to a file that they kept open was lost

**Showed.** Each worker opened a file on first use. None of 40 rows reached those files, and the script exited 0.

**Found by.** A tester of the clients.

**Cause.** Workers are killed, so nothing empties their buffers.

**Fix.** After each call, a worker flushes Python's files that its calls have left open (`_left_open`). At first it searched all its objects for each new one, which a tester showed to take 17 s for 1.

**Open.** A format with a trailer, or a library with buffers of its own, needs closing. That cannot be done after each call, since the next may write more, nor at the end,
since a worker may be lost after its calls are saved. To refuse all files that are left open would refuse logs and locks too. `fflush(NULL)` was built and taken out again: it would also write, once for each worker, what the script had buffered in C. A text file that a later call puts around an open one is not found either. A reader mostly finds such a file cut short.

**Test.** `test_a_file_that_a_worker_keeps_open_has_all_that_its_calls_wrote`, in `python/tests/test_everyday.py`. `test_a_new_file_for_each_task_does_not_have_all_old_objects_searched`. `test_so_has_one_that_takes_closing` is expected to fail, and so is one case of the test before it.

**Cost.** A listing of the worker's descriptors after each call, and a search of its youngest objects when those have changed, or of all for a file that C has opened.
