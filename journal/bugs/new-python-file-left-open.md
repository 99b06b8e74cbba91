# What functions wrote to a file that they kept open was lost

**Showed.** Each worker opened a file on first use. None of 40 rows reached those files, and the script exited 0.

**Found by.** A tester of the clients.

**Cause.** Workers are killed, so nothing empties their buffers.

**Fix.** After each call, a worker flushes Python's files that its calls have left open (`_left_open`).

**Open.** A format with a trailer, or a library with buffers of its own, needs closing. That cannot be done after each call, since the next may write more, nor at the end,
since a worker may be lost after its calls are saved. To refuse all files that are left open would refuse logs and locks too. `fflush(NULL)` was built and taken out again: it would also write, once for each worker, what the script had buffered in C. A reader mostly finds such a file cut short.

**Test.** `test_a_file_that_a_worker_keeps_open_has_all_that_its_calls_wrote`, in `python/tests/test_everyday.py`. The one after it is expected to fail.

**Cost.** A listing of the worker's descriptors after each call, and a search of its objects when those have changed.
